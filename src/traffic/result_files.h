// The text files of a run. Each function throws InputError if it cannot create `path`, and
// std::system_error if it cannot write it.
#pragma once

#include <filesystem>
#include <span>

#include "traffic/replayer.h"

namespace chainkeeper {

void write_packets_csv(const std::filesystem::path& path, const LoadedChain& chain,
                       std::span<const PacketResult> results);

// Orders the events by time, and by partition and log position within one time.
void write_events_jsonl(const std::filesystem::path& path, const StoreHistory& history);

void write_state_jsonl(const std::filesystem::path& path, const LoadedChain& chain,
                       const SnapshotMap& snapshots);

void write_summary_json(const std::filesystem::path& path, const Json& summary);

}  // namespace chainkeeper
