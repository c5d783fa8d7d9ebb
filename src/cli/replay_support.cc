#include "cli/replay_support.h"

#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "cli/output.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxInterruptDelay = 5s;
constexpr double kMinRate = 0.001;

bool has_subscriber_packet(const Capture& capture, const AddressPlan& plan) {
  return std::ranges::any_of(capture.packets, [&](const CapturedPacket& captured) {
    Packet packet;
    parse_packet(captured.get_bytes(), Direction::kOutbound, packet);
    return plan.is_subscriber(packet.get_source_address());
  });
}

void print_frame_counts(const std::string& path, std::string_view action,
                        const FrameCounts& counts) {
  for (const auto& [cause, count] : counts) {
    print_warnings({fmt::format("{}: {} frames ({}): {}", path, action, cause, count)});
  }
}

}  // namespace

void add_replay_options(Command& command, ReplayArguments& arguments) {
  command.add_required_option("--input CAPTURE", arguments.input_path,
                              "A pcap or pcapng file, as a tap on the inside would see it");
  command.add_required_option("--output-dir DIR", arguments.output_directory,
                              "Receives the results, and is created if necessary");
  command.add_option("--rate PPS", arguments.session.replay.packets_per_second,
                     "Packets per second (default: as fast as the cluster accepts)");
  command.add_option("--timeout DURATION", arguments.session.progress_timeout,
                     "Give up after this long without progress (default: 20s)");
  command.add_flag("--no-payload-bypass", arguments.session.edge.ignores_payload_waivers,
                   "Also send the payload that no function will read");
  command.add_flag("--json", arguments.prints_json, "Print the summary as JSON");
}

Capture load_input(const ReplayArguments& arguments, const LoadedChain& chain) {
  if (arguments.session.replay.packets_per_second.value_or(kMinRate) < kMinRate) {
    throw InputError(fmt::format("--rate: the value must be at least {}", kMinRate));
  }
  if (arguments.session.progress_timeout <= Duration::zero()) {
    throw InputError("--timeout: the value must be greater than 0");
  }
  Capture capture = load_capture(arguments.input_path);
  const std::string path = arguments.input_path;
  if (capture.packets.empty()) {
    print_warnings({path + ": the capture has no IP packets"});
  } else if (!has_subscriber_packet(capture, chain.config.plan)) {
    print_warnings({path + ": no packet has a source in subscriber_prefixes"});
  }
  print_frame_counts(path, "skipped", capture.skipped_frames);
  print_frame_counts(path, "repaired", capture.repaired_frames);
  if (capture.stepped_back_frame_count > 0) {
    print_warnings({fmt::format("{}: {} frames are older than an earlier frame, and get its time",
                                path, capture.stepped_back_frame_count)});
  }
  return capture;
}

InterruptDelay::InterruptDelay()
    : cleanup_([this, finished = finished_.get_future().share()] {
        is_interrupted_ = true;
        finished.wait_for(kMaxInterruptDelay);
      }) {}

void add_capture_counts(const Replayer& replayer, Json& summary) {
  Json& packets = summary["packets"];
  packets["unsent"] = replayer.get_packet_count() - packets["offered"].get<std::uint64_t>();
  packets["hairpinned"] = replayer.get_hairpinned_count();
  summary["skipped_frames"] = replayer.get_capture().skipped_frame_count;
  for (const auto& [cause, count] : replayer.get_capture().skipped_frames) {
    summary["skipped_frame_causes"][std::string(cause)] = count;
  }
  for (const auto& [cause, count] : replayer.get_capture().repaired_frames) {
    summary["repaired_frame_causes"][std::string(cause)] = count;
  }
  if (const std::optional<Duration> skew = replayer.get_max_skew()) {
    summary["max_skew_seconds"] = to_seconds(*skew);
  }
}

void print_summary(const Json& summary, bool prints_json) {
  if (prints_json) {
    print_json(summary);
  } else {
    fmt::print("{}", format_summary(summary));
  }
  std::fflush(stdout);
  if (summary.contains("error")) {
    fmt::print(stderr, "error: {}\n", summary["error"].get<std::string>());
  }
}

VerifierOptions make_verifier_options(std::uint64_t record_count) {
  return {get_usable_cpu_count(),
          [record_count, progress = ProgressPrinter()](std::uint64_t verified_count) mutable {
            progress.report_count("verified", verified_count, record_count);
          }};
}

}  // namespace chainkeeper
