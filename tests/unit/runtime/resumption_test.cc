// A refused packet is sent again, and a reload may have changed the chain in between.
#include <deque>

#include <gmock/gmock.h>

#include "chainkeeper/packet_builder.h"
#include "runtime/function_executor.h"
#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The IDs do not follow the order of the chain.
constexpr FunctionId kTranslatorId = 7;
constexpr FunctionId kFirstCounterId = 2;
constexpr FunctionId kInspectorId = 5;
constexpr FunctionId kNewInspectorId = 8;
constexpr FunctionId kLastCounterId = 0;

constexpr std::uint16_t kTranslatedIpId = 77;
const Endpoint kPublicEndpoint = make_endpoint("198.18.0.1", 4000);
const Endpoint kRemoteEndpoint = make_endpoint("192.0.2.1", 2000);
const Endpoint kIpv6Endpoint = make_endpoint("2001:db8:1:2:3:4:5:6", 1000);
const Prefix kNat64Prefix = *parse_prefix("2001:db8:64:7:8:9::/96");
const Endpoint kEmbeddedEndpoint = make_endpoint("2001:db8:64:7:8:9:192.0.2.1", 2000);

// Appends its ID to `visited_ids` for each packet. It accepts no omitted payload.
class RecordingFunction final : public Function {
 public:
  RecordingFunction(FunctionId id, std::vector<int>& visited_ids)
      : id_(id), visited_ids_(visited_ids) {}

  void process_packet(const Packet& packet, Context& context) override {
    visited_ids_.push_back(id_);
    if (id_ != kTranslatorId) {
      EXPECT_EQ(packet.public_port, kPublicEndpoint.port);
      EXPECT_EQ(packet.flow.remote_address, kRemoteEndpoint.address);
      return;
    }
    if (!packet.is_outbound()) {
      return context.translate_to_ipv6(kIpv6Endpoint.address, kIpv6Endpoint.port, kNat64Prefix);
    }
    if (!packet.is_ipv4()) context.translate_to_ipv4(kNat64Prefix.length);
    context.translate(kPublicEndpoint.address.to_ipv4(), kPublicEndpoint.port);
    context.set_ip_id(kTranslatedIpId);
  }

 private:
  FunctionId id_;
  std::vector<int>& visited_ids_;
};

class ResumptionTest : public testing::Test {
 protected:
  // Lets the inspector refuse a packet, and passes it through `chain` with its Resumption. Expects
  // that it leaves translated. Returns the functions that see it in the second pass.
  std::vector<int> resume_in_chain(const std::vector<FunctionId>& chain,
                                   const Endpoint& source = make_endpoint("100.64.0.1", 1000),
                                   const Endpoint& destination = kRemoteEndpoint) {
    const std::string payload(100, 'x');
    PacketBytes body = build_packet({source, destination, kUdp, payload});
    const RecordKind kind =
        source == kRemoteEndpoint ? RecordKind::kInboundPacket : RecordKind::kOutboundPacket;
    Resumption resumption;
    EXPECT_THAT(run_chain({kTranslatorId, kFirstCounterId, kInspectorId, kLastCounterId},
                          {kind, Time{}, body, /*is_payload_omitted=*/true},
                          [&](const Outcome& outcome) {
                            ASSERT_NE(outcome.refused, nullptr);
                            resumption = outcome.refused->resumption;
                          }),
                ElementsAre(kTranslatorId, kFirstCounterId));
    std::ranges::copy(get_bytes(resumption), std::back_inserter(body));
    return run_chain(
        chain, {.kind = kind, .body = body, .is_resumed = true}, [&](const Outcome& outcome) {
          EXPECT_TRUE(outcome.is_resumed);
          if (kind == RecordKind::kInboundPacket) {
            EXPECT_THAT(outcome.packet, testing::ElementsAreArray(build_packet(
                                            {kEmbeddedEndpoint, kIpv6Endpoint, kUdp, payload})));
            return;
          }
          Packet packet;
          ASSERT_EQ(parse_packet(outcome.packet, Direction::kOutbound, packet), ParseError::kNone);
          EXPECT_EQ(packet.flow.local_address, kPublicEndpoint.address);
          EXPECT_EQ(packet.flow.local_port, kPublicEndpoint.port);
          EXPECT_EQ(packet.ip_id, kTranslatedIpId);
          EXPECT_EQ(packet.payload.size(), 100);
        });
  }

 private:
  // Returns the functions that see `record`. Only the inspectors get more than descriptors.
  static std::vector<int> run_chain(const std::vector<FunctionId>& chain, const Record& record,
                                    absl::FunctionRef<void(const Outcome&)> check_outcome) {
    ByteWriter records;
    write_record(records, record);
    ParsedBatch full_batch;
    full_batch.parse_records(records.get_view(), /*first_sequence=*/1, Time{});
    ByteWriter descriptors;
    full_batch.write_descriptors(descriptors);
    ParsedBatch header_batch;
    header_batch.parse_descriptors(descriptors.get_view(), /*first_sequence=*/1, Time{});
    ByteWriter parser_actions;
    full_batch.write_parser_actions(parser_actions);

    std::vector<int> visited_ids;
    std::vector<ActionList> stages{{parser_actions.get_view(), {}}};
    std::deque<FunctionOutput> outputs;
    for (const FunctionId id : chain) {
      const FunctionType type{.needs_payload = id == kInspectorId || id == kNewInspectorId};
      const auto factory = std::make_shared<const FunctionFactory>([&](TableSetup&, std::uint32_t) {
        return std::make_unique<RecordingFunction>(id, visited_ids);
      });
      const auto resolve_factory = [&](ConfigVersion) -> const auto& { return factory; };
      FunctionExecutor executor(type, {.function_id = id}, resolve_factory, ConfigVersion{},
                                /*tracks_changes=*/false);
      executor.process_batch(type.needs_payload ? full_batch : header_batch,
                             outputs.emplace_back());
      stages.push_back(outputs.back().get_action_list());
      full_batch.apply_actions(stages.back());
      header_batch.apply_actions(stages.back());
    }
    std::uint64_t next_sequence = 1;
    visit_outcomes(records, stages, next_sequence, check_outcome);
    return visited_ids;
  }
};

TEST_F(ResumptionTest, ContinuesAtTheRefusingFunction) {
  EXPECT_THAT(resume_in_chain({kTranslatorId, kFirstCounterId, kInspectorId, kLastCounterId}),
              ElementsAre(kInspectorId, kLastCounterId));
}

TEST_F(ResumptionTest, KeepsANat64TranslationInBothDirections) {
  const std::vector chain{kTranslatorId, kFirstCounterId, kInspectorId, kLastCounterId};
  EXPECT_THAT(resume_in_chain(chain, kIpv6Endpoint, kEmbeddedEndpoint),
              ElementsAre(kInspectorId, kLastCounterId));
  EXPECT_THAT(resume_in_chain(chain, kRemoteEndpoint, kPublicEndpoint),
              ElementsAre(kInspectorId, kLastCounterId));
}

TEST_F(ResumptionTest, ContinuesAfterARemovedFunction) {
  EXPECT_THAT(resume_in_chain({kTranslatorId, kFirstCounterId, kLastCounterId}),
              ElementsAre(kLastCounterId));
}

TEST_F(ResumptionTest, ContinuesAtTheReplacementOfARemovedFunction) {
  EXPECT_THAT(resume_in_chain({kTranslatorId, kNewInspectorId, kFirstCounterId, kLastCounterId}),
              ElementsAre(kNewInspectorId, kLastCounterId));
}

TEST_F(ResumptionTest, KeepsItsRewritesIfNoFunctionRemains) {
  EXPECT_THAT(resume_in_chain({kTranslatorId, kFirstCounterId}), IsEmpty());
}

}  // namespace
}  // namespace chainkeeper
