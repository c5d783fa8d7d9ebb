// A record: all that `verify` needs, in two files. Both start with a name and a format version.
//
//   packets.bin  chunks: a partition (4 bytes), a size (4), and entries of write_history_entry
//   store.bin    the encoded RecordedStore
#pragma once

#include <filesystem>
#include <vector>

#include "traffic/mapped_file.h"
#include "traffic/output_file.h"
#include "verify/verifier.h"

namespace chainkeeper {

struct RecordedStore {
  std::uint64_t random_seed = 0;
  ConfigBundle bundle;
  StoreHistory history;
};

class RecordWriter {
 public:
  // Creates `directory`, and replaces a record in it. Throws InputError.
  RecordWriter(const std::filesystem::path& directory, std::uint32_t partition_count);

  // As write_history_entry.
  void add_entry(std::uint32_t partition, const Record& record, const Outcome& outcome);

  // These throw std::system_error. The record is complete after both.
  void flush_packets();
  void write_store(const RecordedStore& store) const;

 private:
  void write_chunk(std::uint32_t partition);

  std::filesystem::path directory_;
  OutputFile packets_file_;
  std::vector<ByteWriter> open_chunks_;  // By partition.
};

bool has_record(const std::filesystem::path& directory);

// Removes the files of a record, and `directory` if it is then empty.
void remove_record(const std::filesystem::path& directory);

// Throws InputError.
RecordedStore read_recorded_store(const std::filesystem::path& directory);

// Verifies the packets in `directory` against `store`. `chain` is its loaded bundle. Throws
// InputError if the file is not a record of this cluster's layout.
VerificationResult verify_record(const std::filesystem::path& directory, const RecordedStore& store,
                                 const LoadedChain& chain, const VerifierOptions& options);

}  // namespace chainkeeper
