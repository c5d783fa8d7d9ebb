// A record: all that `verify` needs, in two files. Both start with a name and a format version,
// and end with the XXH3 of all earlier bytes.
//
//   packets.bin  for each partition, a size (8 bytes) and entries of write_history_entry
//   store.bin    the encoded RecordedStore
#pragma once

#include <filesystem>

#include "runtime/table_layouts.h"
#include "traffic/replay_log.h"
#include "verify/verifier.h"

namespace chainkeeper {

// Raise it when the encoding, or a table or a result of a built-in function, changes.
inline constexpr std::uint32_t kRecordFormatVersion = 7;

struct RecordedStore {
  std::uint64_t random_seed = 0;
  ConfigBundle bundle;
  StoreHistory history;
  std::vector<FunctionConfig> functions;  // With their IDs in the cluster. Empty for a new cluster.
  TableLayouts table_layouts;             // Likewise.
};

// Creates `directory`, and replaces a record in it. Throws InputError or std::system_error.
void write_record_directory(const std::filesystem::path& directory, const ReplayLog& log,
                            const RecordedStore& store);

bool has_record(const std::filesystem::path& directory);

// Removes the files of a record, and `directory` if it is then empty.
void remove_record(const std::filesystem::path& directory);

// Throws InputError.
RecordedStore read_recorded_store(const std::filesystem::path& directory);

// Both verify packets against `store`. `chain` is its loaded bundle. The first throws InputError if
// `directory` has no record of this cluster's layout.
VerificationResult verify_record(const std::filesystem::path& directory, const RecordedStore& store,
                                 const LoadedChain& chain, const VerifierOptions& options);
VerificationResult verify_replay(const ReplayLog& log, const RecordedStore& store,
                                 const LoadedChain& chain, const VerifierOptions& options);

}  // namespace chainkeeper
