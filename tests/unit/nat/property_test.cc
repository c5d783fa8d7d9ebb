// Random traffic, time steps and failovers, checked against a model that keeps one record per flow
// and learns the port blocks from the log.
#include <algorithm>
#include <array>
#include <map>
#include <random>
#include <set>
#include <tuple>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

constexpr std::size_t kBlockSize = 3;
constexpr std::size_t kMaxBlockCount = 2;
constexpr std::size_t kMaxFlowCount = 14;

// Time advances in whole seconds, so the slack of a deadline never decides a verdict.
constexpr std::string_view kNatKeys = R"(port_block_size = 3
max_blocks_per_subscriber = 2
max_flows_per_subscriber = 14
udp_timeout = "20s"
icmp_timeout = "8s"
tcp_established_timeout = "30s"
tcp_transitory_timeout = "12s"
block_reuse_delay = "10s"
)";

struct Message {
  Direction direction = Direction::kOutbound;
  std::uint8_t protocol = 0;
  Endpoint local;
  Endpoint remote;
};

class NatModel {
 public:
  explicit NatModel(bool filters_by_address) : filters_by_address_(filters_by_address) {}

  void advance_time(std::chrono::seconds duration) {
    now_ += duration;
    std::erase_if(flows_, [&](const Flow& flow) { return flow.deadline < now_; });
  }

  // Checks that blocks never overlap, and that a block with a mapping is never released.
  void apply_block_event(const Json& event) {
    const Endpoint block =
        make_endpoint(event.at("public_ip").get<std::string>(), event.at("first_port"));
    const IpAddress owner = make_endpoint(event.at("subscriber_ip").get<std::string>()).address;
    if (event.at("action") == "allocate") {
      EXPECT_TRUE(block_owners_.emplace(block, owner).second) << event;
      return;
    }
    EXPECT_EQ(block_owners_.at(block), owner);
    EXPECT_EQ(count_flows([&](const Flow& flow) { return get_block(flow.public_end) == block; }),
              0U);
    block_owners_.erase(block);
  }

  // Checks that the log names the owner of each mapping, and lists no empty block.
  void check_blocks() const {
    std::map<Endpoint, IpAddress> expected_owners;
    for (const Flow& flow : flows_) {
      const auto owner = expected_owners.emplace(get_block(flow.public_end), flow.inside.address);
      EXPECT_EQ(owner.first->second, flow.inside.address);
    }
    EXPECT_EQ(block_owners_, expected_owners);
  }

  void check_outbound(const Message& message, const HarnessResult& result) {
    Flow* flow = find_flow([&](const Flow& candidate) {
      return has_inside_end(candidate, message) && candidate.remote == message.remote;
    });
    const Flow* mapping =
        find_flow([&](const Flow& candidate) { return has_inside_end(candidate, message); });
    ASSERT_EQ(get_verdict(result), flow ? kForwarded : predict_new_flow(message, mapping));
    if (!result.is_forwarded) return;
    const Endpoint public_end =
        mapping ? mapping->public_end : check_new_public_end(message, result);
    EXPECT_EQ(result.bytes,
              build_message(message.direction, message.protocol, public_end, message.remote));
    if (!flow) {
      flow =
          &flows_.emplace_back(Flow{message.protocol, message.local, public_end, message.remote});
    }
    refresh_flow(*flow);
  }

  void check_inbound(const Message& message, const HarnessResult& result) {
    const auto has_public_end = [&](const Flow& flow) {
      return flow.protocol == message.protocol && flow.public_end == message.local;
    };
    const Flow* mapping = find_flow([&](const Flow& flow) {
      return has_public_end(flow) &&
             (!filters_by_address_ || flow.remote.address == message.remote.address);
    });
    if (!mapping) {
      EXPECT_EQ(get_verdict(result), find_flow(has_public_end) ? "filtered" : "no_mapping");
      return;
    }
    EXPECT_EQ(result.bytes,
              build_message(message.direction, message.protocol, mapping->inside, message.remote));
    if (Flow* flow = find_flow([&](const Flow& candidate) {
          return has_public_end(candidate) && candidate.remote == message.remote;
        })) {
      flow->is_answered = true;
      refresh_flow(*flow);
    }
  }

 private:
  struct Flow {
    std::uint8_t protocol = 0;
    Endpoint inside;
    Endpoint public_end;
    Endpoint remote;
    std::chrono::seconds deadline{};
    bool is_answered = false;
  };

  static Endpoint get_block(const Endpoint& public_end) {
    return replace_port(public_end, public_end.port - (public_end.port - 1024) % kBlockSize);
  }

  static bool has_inside_end(const Flow& flow, const Message& message) {
    return flow.protocol == message.protocol && flow.inside == message.local;
  }

  Flow* find_flow(const std::function<bool(const Flow&)>& predicate) {
    const auto flow = std::ranges::find_if(flows_, predicate);
    return flow == flows_.end() ? nullptr : &*flow;
  }

  std::size_t count_flows(const std::function<bool(const Flow&)>& predicate) const {
    return std::ranges::count_if(flows_, predicate);
  }

  std::string_view predict_new_flow(const Message& message, const Flow* mapping) const {
    std::set<std::uint16_t> ports;
    const std::size_t flow_count = count_flows([&](const Flow& flow) {
      if (flow.inside.address != message.local.address) return false;
      if (flow.protocol == message.protocol) ports.insert(flow.inside.port);
      return true;
    });
    const std::size_t socket_flow_count = count_flows([&](const Flow& flow) {
      return flow.protocol == message.protocol && flow.inside == message.local;
    });
    if (flow_count + socket_flow_count >= kMaxFlowCount) return "flow_quota";
    return !mapping && ports.size() == kBlockSize * kMaxBlockCount ? "port_quota" : kForwarded;
  }

  Endpoint check_new_public_end(const Message& message, const HarnessResult& result) const {
    const Endpoint public_end = get_local_endpoint(Direction::kOutbound, result.bytes);
    for (const Flow& flow : flows_) {
      EXPECT_FALSE(flow.protocol == message.protocol && flow.public_end == public_end);
      if (flow.inside.address == message.local.address) {
        EXPECT_EQ(flow.public_end.address, public_end.address);
      }
    }
    return public_end;
  }

  void refresh_flow(Flow& flow) const {
    const std::chrono::seconds tcp_timeout = flow.is_answered ? 30s : 12s;
    flow.deadline = now_ + (flow.protocol == kTcp ? tcp_timeout : flow.protocol == kUdp ? 20s : 8s);
  }

  bool filters_by_address_;
  std::chrono::seconds now_{};
  std::vector<Flow> flows_;
  std::map<Endpoint, IpAddress> block_owners_;
};

class NatPropertyTest : public NatTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  // An inbound message repeats the public end of an earlier outbound one, which may have expired.
  Message generate_message() {
    Message message;
    if (!translated_messages_.empty() && random_() % 2 == 0) {
      const std::size_t age = random_() % std::min<std::size_t>(translated_messages_.size(), 200);
      message = translated_messages_.rbegin()[age];
      if (random_() % 2 == 0) return message;
    } else {
      message.protocol = std::array{kTcp, kTcp, kUdp, kUdp, kIcmp}[random_() % 5];
      const Endpoint subscriber = make_subscriber(random_() % (1 + random_() % 12));
      message.local = replace_port(subscriber, random_() % 10);
    }
    message.remote = random_() % 2 == 0 ? kServer : kOtherServer;
    message.remote.port = message.protocol == kIcmp ? 0 : 1 + random_() % 2;
    return message;
  }

  void send_random_batch(NatModel& model) {
    std::vector<Message> messages(1 + random_() % 40);
    std::vector<HarnessInput> inputs;
    for (Message& message : messages) {
      message = generate_message();
      inputs.push_back({message.direction, build_message(message.direction, message.protocol,
                                                         message.local, message.remote)});
    }
    const std::vector<HarnessResult> results = harness_->send_batch(inputs);
    for (std::size_t index = 0; index < messages.size(); ++index) {
      const Message& message = messages[index];
      verdicts_.insert(get_verdict(results[index]));
      if (message.direction == Direction::kInbound) {
        model.check_inbound(message, results[index]);
        continue;
      }
      model.check_outbound(message, results[index]);
      if (!results[index].is_forwarded) continue;
      translated_messages_.push_back({Direction::kInbound, message.protocol,
                                      get_local_endpoint(message.direction, results[index].bytes),
                                      message.remote});
    }
  }

  void check_block_log(NatModel& model) {
    for (const Json& event : take_events("nat_block")) model.apply_block_event(event);
    model.check_blocks();
  }

  std::mt19937 random_{GetParam()};
  std::vector<Message> translated_messages_;
  std::set<std::string> verdicts_;
};

TEST_P(NatPropertyTest, MatchesTheModelAcrossFailovers) {
  const bool filters_by_address = GetParam() % 2 == 0;
  start_chain(
      {std::string(kNatKeys) + (filters_by_address ? "filtering = \"address_dependent\"" : ""),
       R"("198.18.0.0/29")", 3});
  NatModel model(filters_by_address);
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    send_random_batch(model);
    check_block_log(model);
    if (random_() % 8 == 0) harness_->fail_over();
    const std::chrono::seconds duration(random_() % 20 == 0 ? random_() % 45 : random_() % 3);
    advance_time(duration);
    model.advance_time(duration);
    check_block_log(model);
  }
  EXPECT_EQ(verdicts_.size(), filters_by_address ? 5U : 4U) << testing::PrintToString(verdicts_);
  advance_time(1h);
  expect_empty_tables();
}

INSTANTIATE_TEST_SUITE_P(Seeds, NatPropertyTest, testing::Range(1U, 9U));

}  // namespace
}  // namespace chainkeeper::nat_test
