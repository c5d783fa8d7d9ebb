#pragma once

#include <filesystem>

#include "traffic/capture_writer.h"
#include "traffic/record_directory.h"
#include "traffic/replayer.h"

namespace chainkeeper {

// The output directory of a replay.
class RunOutput {
 public:
  // Creates `directory`, and replaces the files of an earlier replay in it. Throws InputError, also
  // if one of those files is `input_path`.
  RunOutput(const std::filesystem::path& directory, const std::filesystem::path& input_path,
            const LoadedChain& chain, bool has_nanosecond_times);

  // As Replayer::Observer.
  void add_egress_packet(const Outcome& outcome);
  void add_generated_packets(const Outcome& outcome);

  // The methods below throw std::system_error.

  // Completes the captures too.
  void write_results(std::span<const PacketResult> results, const StoreHistory& history);
  void write_record(const ReplayLog& log, const RecordedStore& store) const;
  void write_summary(const Json& summary) const;

  static constexpr std::string_view kRecordDirectoryName = "record";

 private:
  std::filesystem::path directory_;
  const LoadedChain& chain_;
  CaptureWriter egress_;
  CaptureWriter generated_;
};

}  // namespace chainkeeper
