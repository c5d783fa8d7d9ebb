#include "traffic/record_directory.h"

#include <xxhash.h>

#include "traffic/mapped_file.h"
#include "verify/recorded_source.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kPacketsFileName = "packets.bin";
constexpr std::string_view kStoreFileName = "store.bin";
constexpr std::string_view kMagic = "chainkeeper record\n";

std::uint64_t compute_record_checksum(ByteView bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

void write_record_file(const std::filesystem::path& path,
                       const std::function<void(OutputFile&)>& write_content) {
  OutputFile file(path);
  file.write(kMagic);
  file.write(get_bytes(kRecordFormatVersion));
  write_content(file);
  file.flush();
  const std::uint64_t checksum = compute_record_checksum(MappedFile(path).get_view());
  file.write(get_bytes(checksum));
  file.flush();
}

// Calls `parse(ByteReader&)` for the content after the header, and returns the mapping.
template <typename Parser>
MappedFile read_record_file(const std::filesystem::path& path, Parser parse) {
  MappedFile file(path);
  if (!get_text(file.get_view()).starts_with(kMagic)) {
    throw InputError(fmt::format("{}: the file is not part of a record", path.string()));
  }
  try {
    ByteReader reader(file.get_view().subspan(kMagic.size()));
    if (const auto version = reader.read<std::uint32_t>(); version != kRecordFormatVersion) {
      throw InputError(fmt::format("{}: the format version is {}, and this program reads {}",
                                   path.string(), version, kRecordFormatVersion));
    }
    const ByteView checked = file.get_view().first(file.get_view().size() - sizeof(std::uint64_t));
    if (ByteReader(file.get_view().subspan(checked.size())).read<std::uint64_t>() !=
        compute_record_checksum(checked)) {
      throw DecodeError("its checksum is wrong");
    }
    ByteReader content(checked);
    content.read_bytes(kMagic.size() + sizeof(kRecordFormatVersion));
    parse(content);
  } catch (const DecodeError& error) {
    throw InputError(
        fmt::format("{}: the file is damaged or cut off: {}", path.string(), error.what()));
  }
  return file;
}

VerificationResult verify_sources(
    const std::function<std::unique_ptr<PartitionSource>(std::uint32_t partition)>& make_source,
    const RecordedStore& store, const LoadedChain& chain, const VerifierOptions& options) {
  // The verifier uses neither the clock mode nor the cluster's ID.
  const ClusterLayout layout =
      make_cluster_layout(chain.config, chain.version, ClockMode::kCapture, 0, store.random_seed);
  std::vector<std::unique_ptr<PartitionSource>> owners(layout.partition_count);
  std::vector<PartitionSource*> sources(layout.partition_count);
  for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
    owners[partition] = make_source(partition);
    sources[partition] = owners[partition].get();
  }
  return verify_history(layout, std::array{&chain}, sources, store.history, options);
}

}  // namespace

void write_record_directory(const std::filesystem::path& directory, const ReplayLog& log,
                            const RecordedStore& store) {
  create_output_directory(directory);
  // The record has the cluster's random seed, from which NAT ports can be predicted.
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  write_record_file(directory / kPacketsFileName,
                    [&](OutputFile& file) { log.write_entries(file); });
  write_record_file(directory / kStoreFileName,
                    [&](OutputFile& file) { file.write(encode_to_bytes(store).get_view()); });
}

bool has_record(const std::filesystem::path& directory) {
  std::error_code ignored;
  return std::filesystem::exists(directory / kPacketsFileName, ignored);
}

void remove_record(const std::filesystem::path& directory) {
  std::error_code ignored;
  std::filesystem::remove(directory / kPacketsFileName, ignored);
  std::filesystem::remove(directory / kStoreFileName, ignored);
  std::filesystem::remove(directory, ignored);
}

RecordedStore read_recorded_store(const std::filesystem::path& directory) {
  RecordedStore store;
  read_record_file(directory / kStoreFileName,
                   [&](ByteReader& reader) { decode_into(reader, store); });
  return store;
}

VerificationResult verify_record(const std::filesystem::path& directory, const RecordedStore& store,
                                 const LoadedChain& chain, const VerifierOptions& options) {
  std::vector<ByteView> entries(chain.config.cluster.partition_count);
  const MappedFile file = read_record_file(directory / kPacketsFileName, [&](ByteReader& reader) {
    if (store.history.partitions.size() != entries.size()) {
      throw DecodeError(fmt::format("{} has {} event logs for {} partitions", kStoreFileName,
                                    store.history.partitions.size(), entries.size()));
    }
    for (ByteView& bytes : entries) bytes = reader.read_bytes(reader.read<std::uint64_t>());
    if (!reader.is_at_end()) throw DecodeError("bytes follow the last partition");
  });
  return verify_sources(
      [&](std::uint32_t partition) { return std::make_unique<RecordedSource>(entries[partition]); },
      store, chain, options);
}

VerificationResult verify_replay(const ReplayLog& log, const RecordedStore& store,
                                 const LoadedChain& chain, const VerifierOptions& options) {
  return verify_sources([&](std::uint32_t partition) { return log.make_source(partition); }, store,
                        chain, options);
}

}  // namespace chainkeeper
