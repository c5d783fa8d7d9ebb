// Searches for the packets that take the intrusion detector the most CPU time, in all and for the
// cost that it reports. Instrumentation would distort the times, so this is no libFuzzer target.
//
// Usage: ids_cost_search RULES SECONDS DIRECTORY [SHAPE]
// DIRECTORY keeps the worst inputs, from which the next run starts. With 0 seconds it only measures
// those. It fails if a packet takes kMaxPacketTime.
#include <ctime>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>
#include <sstream>

#include "message_shapes.h"
#include "unit/ids/flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxPacketTime = 25ms;
// A fair queue charges about this much for any packet, and the harness adds as much.
constexpr Duration kBasePacketTime = 5us;
constexpr int kConfirmingRunCount = 4;
constexpr std::size_t kMaxTextBytes = 250'000;
constexpr std::size_t kMaxPayloadBytes = 65'000;
constexpr std::size_t kMaxSegmentCount = 1500;  // Of a message. Its first bytes use large segments.

enum class SegmentOrder : std::uint8_t { kAscending, kFirstLast, kDescending, kOddFirst };

struct Repetition {
  std::string bytes;
  std::size_t count = 1;
};

struct Candidate {
  std::array<std::vector<Repetition>, 2> texts;
  std::size_t segment_size = 1400;
  SegmentOrder order = SegmentOrder::kAscending;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Repetition, bytes, count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Candidate, texts, segment_size, order)

struct Measurement {
  Duration max_time{};     // Of a packet, or of the flow's expiry.
  Duration max_cost{};     // That this packet reported.
  double time_per_cost{};  // Of all packets.
};

Duration read_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::string expand_text(const std::vector<Repetition>& repetitions) {
  std::string text;
  for (const auto& [bytes, count] : repetitions) {
    for (std::size_t index = 0; index < count && text.size() < kMaxTextBytes; ++index)
      text += bytes;
  }
  return text;
}

std::vector<HarnessInput> cut_message(const Candidate& candidate, Connection& connection,
                                      Direction direction, std::string_view message) {
  std::vector<HarnessInput> segments;
  while (!message.empty()) {
    const std::size_t excess =
        message.size() - std::min(message.size(), kMaxSegmentCount * candidate.segment_size);
    const std::string_view payload =
        message.substr(0, excess > 0 ? std::min(excess, 1400UL) : candidate.segment_size);
    segments.push_back(connection.make_next_segment(direction, payload));
    message.remove_prefix(payload.size());
  }
  if (candidate.order == SegmentOrder::kDescending) std::ranges::reverse(segments);
  if (candidate.order == SegmentOrder::kFirstLast && !segments.empty())
    std::ranges::rotate(segments, segments.begin() + 1);
  if (candidate.order == SegmentOrder::kOddFirst) {
    for (std::size_t index = 1; index < segments.size(); index += 2)
      std::swap(segments[index / 2], segments[index]);
  }
  return segments;
}

std::vector<HarnessInput> make_packets(const MessageShape& shape, const Candidate& candidate) {
  Connection connection{kClient, {kServer.address, shape.port}};
  std::vector<HarnessInput> packets;
  if (!shape.is_udp) {
    packets = {connection.make_segment(kOut, -1, "", kTcpSyn),
               connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck),
               connection.make_segment(kOut, 0, "")};
  }
  Direction direction = kIn;
  for (const std::string& message :
       shape.build(expand_text(candidate.texts[0]), expand_text(candidate.texts[1]))) {
    direction = direction == kOut ? kIn : kOut;
    if (!shape.is_udp) {
      std::ranges::move(cut_message(candidate, connection, direction, message),
                        std::back_inserter(packets));
    } else if (!message.empty()) {
      packets.push_back(make_datagram(std::string_view(message).substr(0, kMaxPayloadBytes),
                                      direction, connection.local, connection.remote));
    }
  }
  return packets;
}

// Each packet counts with the least time of `run_count` runs, each of which has full budgets.
Measurement measure_packets(Detector& detector, const std::vector<HarnessInput>& packets,
                            int run_count) {
  std::vector<Duration> times(packets.size() + 1, Duration::max());
  std::vector<Duration> costs(times.size());
  for (int run = 0; run < run_count; ++run) {
    for (std::size_t index = 0; index < times.size(); ++index) {
      const Duration start_time = read_cpu_time();
      if (index < packets.size()) {
        costs[index] = detector.send(packets[index]).reported_cost;
      } else {
        detector.release_subscriber(kClient.address);
      }
      times[index] = std::min(times[index], read_cpu_time() - start_time);
    }
    detector.take_events();
  }
  const auto longest = std::ranges::max_element(times);
  const Duration charge =
      std::reduce(costs.begin(), costs.end()) + std::ssize(packets) * kBasePacketTime + 1ms;
  return {*longest, costs[longest - times.begin()],
          1.0 * std::reduce(times.begin(), times.end()) / charge};
}

class Mutator {
 public:
  Mutator(std::uint64_t seed, const std::string& rules, std::span<const MessageShape> shapes)
      : random_(seed) {
    for (const MessageShape& shape : shapes)
      tokens_.insert(tokens_.end(), shape.seeds.begin(), shape.seeds.end());
    constexpr std::string_view kKeyword = "content:\"";
    for (std::size_t begin = 0; (begin = rules.find(kKeyword, begin)) != std::string::npos;) {
      begin += kKeyword.size();
      literals_.push_back(rules.substr(begin, rules.find_first_of("\"|", begin) - begin));
    }
  }

  std::size_t draw_index(std::size_t count) { return random_() % count; }

  void mutate_candidate(Candidate& candidate) {
    std::vector<Repetition>& text = candidate.texts[draw_index(2)];
    const std::size_t index = draw_index(text.size());
    std::string& bytes = text[index].bytes;
    const std::size_t offset = draw_index(bytes.size() + 1);
    switch (draw_index(12)) {
      case 0:
        candidate.segment_size = draw_size(kMaxPayloadBytes);
        break;
      case 1:
        candidate.order = static_cast<SegmentOrder>(draw_index(4));
        break;
      case 2:
      case 3:
        text[index].count = draw_size(kMaxTextBytes / (bytes.size() + 1) + 1);
        break;
      case 4:
        text.insert(text.begin() + static_cast<std::ptrdiff_t>(draw_index(text.size() + 1)),
                    {draw_token(), draw_size(1000)});
        break;
      case 5:
        if (text.size() > 1) text.erase(text.begin() + static_cast<std::ptrdiff_t>(index));
        break;
      case 6:
        bytes.erase(offset, draw_size(bytes.size() + 1));
        break;
      case 7:
        bytes.insert(offset, expand_text({{bytes.substr(offset, draw_size(64)), draw_size(300)}}));
        break;
      case 8:
        bytes.insert(offset, draw_token());
        break;
      case 9:
        bytes.insert(offset, draw_literals());
        break;
      default:
        bytes.replace(offset, 1, 1, static_cast<char>(random_()));
    }
  }

 private:
  // From 1 to `max_size`, with each power of two equally likely.
  std::size_t draw_size(std::size_t max_size) {
    const std::size_t power = std::size_t{1} << draw_index(std::bit_width(max_size) + 1);
    return std::min(power + draw_index(power), max_size);
  }

  std::string draw_token() {
    return draw_index(2) == 0 ? tokens_[draw_index(tokens_.size())] : draw_literals();
  }

  // Consecutive literals are those of one rule, and so pass its first tests.
  std::string draw_literals() {
    std::string text;
    if (literals_.empty()) return text;
    for (std::size_t index = draw_index(literals_.size()), count = draw_size(4096); count > 0;
         --count) {
      text += literals_[index++ % literals_.size()];
    }
    return text;
  }

  std::mt19937_64 random_;
  std::vector<std::string> tokens_;
  std::vector<std::string> literals_;
};

struct Record {
  Candidate candidate;
  Measurement measurement;
};

// The worst candidates of one shape: by Measurement::max_time, and by time_per_cost.
struct ShapeSearch {
  std::array<Record, 2> records;
  Duration search_time{};
};

void run_trial(Detector& detector, const MessageShape& shape, Mutator& mutator,
               ShapeSearch& search) {
  Candidate candidate = search.records[mutator.draw_index(2)].candidate;
  if (candidate.texts[0].empty() || mutator.draw_index(8) == 0)
    candidate = {.texts = {{{{shape.seeds[0]}}, {{shape.seeds[1]}}}}};
  for (std::size_t count = 1 + mutator.draw_index(6); count > 0; --count)
    mutator.mutate_candidate(candidate);
  const std::vector<HarnessInput> packets = make_packets(shape, candidate);
  auto& [slowest, cheapest] = search.records;
  for (const int run_count : {1, kConfirmingRunCount}) {
    const Measurement measurement = measure_packets(detector, packets, run_count);
    const bool is_slowest = measurement.max_time > slowest.measurement.max_time;
    const bool is_cheapest = measurement.time_per_cost > cheapest.measurement.time_per_cost;
    if (!is_slowest && !is_cheapest) return;
    if (run_count > 1 && is_slowest) slowest = {candidate, measurement};
    if (run_count > 1 && is_cheapest) cheapest = {candidate, measurement};
  }
}

void print_record(const MessageShape& shape, const Record& record) {
  const auto& [candidate, measurement] = record;
  fmt::print(
      "{}: {:.2f} ms for {:.2f} ms of cost; {:.1f} times the cost in all; segment_size {}, "
      "order {}\n",
      shape.name, measurement.max_time / 1.0ms, measurement.max_cost / 1.0ms,
      measurement.time_per_cost, candidate.segment_size, static_cast<int>(candidate.order));
  for (std::size_t index = 0; index < candidate.texts.size(); ++index) {
    for (const auto& [bytes, count] : candidate.texts[index]) {
      fmt::print("    text {}: {} x {} bytes {:?}\n", index, count, bytes.size(),
                 bytes.substr(0, 60));
    }
  }
}

int search_costs(const std::string& rules, Duration duration,
                 const std::filesystem::path& directory, std::string_view shape_prefix) {
  std::vector<MessageShape> shapes = list_message_shapes();
  Mutator mutator(std::random_device()(), rules, shapes);
  std::erase_if(shapes, [&](const auto& shape) { return !shape.name.starts_with(shape_prefix); });
  if (shapes.empty()) throw InputError(fmt::format("no shape starts with '{}'", shape_prefix));
  Detector detector(rules, {.partition_count = 1});
  detector.use_live_clock();
  std::vector<ShapeSearch> searches(shapes.size());
  const auto visit_records = [&](auto visit) {
    for (std::size_t index = 0; index < shapes.size(); ++index) {
      for (int kind = 0; Record & record : searches[index].records)
        visit(shapes[index], record,
              directory / fmt::format("{}-{}.cbor", shapes[index].name, kind++));
    }
  };
  std::filesystem::create_directories(directory);
  visit_records([&](const MessageShape& shape, Record& record, const std::filesystem::path& path) {
    if (!std::filesystem::exists(path)) return;
    record.candidate = Json::from_cbor(std::ifstream(path, std::ios::binary)).get<Candidate>();
    record.measurement =
        measure_packets(detector, make_packets(shape, record.candidate), kConfirmingRunCount);
  });
  std::uint64_t trial_count = 0;
  for (const auto end_time = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end_time; ++trial_count) {
    const auto search = std::ranges::min_element(searches, {}, &ShapeSearch::search_time);
    const Duration start_time = read_cpu_time();
    run_trial(detector, shapes[search - searches.begin()], mutator, *search);
    detector.advance_time(1s);
    search->search_time += read_cpu_time() - start_time;
  }
  Duration max_time{};
  visit_records([&](const MessageShape& shape, Record& record, const std::filesystem::path& path) {
    if (record.candidate.texts[0].empty()) return;
    print_record(shape, record);
    max_time = std::max(max_time, record.measurement.max_time);
    std::ofstream file(path, std::ios::binary);
    Json::to_cbor(record.candidate, file);
  });
  fmt::print("{} trials; the slowest packet took {:.2f} ms\n", trial_count, max_time / 1.0ms);
  return max_time < kMaxPacketTime ? 0 : 1;
}

}  // namespace
}  // namespace chainkeeper::ids_testing

int main(int argument_count, char** arguments) try {
  if (argument_count < 4 || argument_count > 5)
    throw std::invalid_argument("usage: ids_cost_search RULES SECONDS DIRECTORY [SHAPE]");
  std::ostringstream rules;
  if (!(rules << std::ifstream(arguments[1]).rdbuf()))
    throw std::invalid_argument(fmt::format("cannot read {}", arguments[1]));
  return chainkeeper::ids_testing::search_costs(
      rules.str(), std::chrono::seconds(std::stoi(arguments[2])), arguments[3],
      argument_count > 4 ? arguments[4] : "");
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
