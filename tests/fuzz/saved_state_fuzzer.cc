// Input: edits of one file of a valid saved set. The first byte selects the file, and whether it
// gets a correct checksum afterwards. Loading the set must succeed or throw InputError, and loading
// an accepted snapshot into tables must succeed or throw DecodeError.
#include <xxhash.h>

#include <fstream>

#include "chainkeeper/program.h"
#include "control/state_restorer.h"
#include "launcher/interrupt.h"
#include "runtime/shard_executor.h"

namespace chainkeeper {
namespace {

constexpr const char* kSavedConfig = R"(
  cluster.partitions = 1
  network.subscriber_prefixes = ["100.64.0.0/10"]
  function = [{type = "scan_detector"}])";
const GroupId kShard = GroupId::for_shard(0, 0);

// Each edit is a 16-bit offset, the number of bytes to replace, and a counted replacement.
std::string apply_edits(std::string content, ByteReader& edits) {
  try {
    while (true) {
      const std::size_t offset = edits.read<std::uint16_t>() % (content.size() + 1);
      const std::size_t replaced_byte_count = edits.read<std::uint8_t>();
      content.replace(offset, replaced_byte_count,
                      get_text(edits.read_bytes(edits.read<std::uint8_t>())));
    }
  } catch (const DecodeError&) {
    return content;
  }
}

void update_checksum(std::string& content) {
  if (content.size() < sizeof(std::uint64_t)) return;
  const std::size_t byte_count = content.size() - sizeof(std::uint64_t);
  const std::uint64_t checksum = XXH3_64bits(content.data(), byte_count);
  std::memcpy(&content[byte_count], &checksum, sizeof(checksum));
}

class SavedSet {
 public:
  SavedSet() {
    const InitRequest request = make_init_request(chain_, ClockMode::kLive, 1, 1);
    manifest_ = {{1, 1}, request.layout, request.bundle, request.table_layouts};
    ShardExecutor shard(chain_.types[0]);
    const SharedBytes page = SharedBytes::copy_from(std::vector<std::uint8_t>(
        RowStore::kPageRowCount * shard.get_tables().get_entries()[0].table->get_row_byte_count()));
    directory_.write_snapshot(
        manifest_, kShard,
        {{.bytes = encode_to_bytes(ShardSummary{})}, {.kind = PieceKind::kPage, .bytes = page}});
    directory_.write_snapshot(manifest_, GroupId::for_partition(0),
                              {{.bytes = encode_to_bytes(PartitionSummary{})}});
    directory_.write_manifest(manifest_);
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      std::ifstream file(entry.path(), std::ios::binary);
      files_.emplace_back(entry.path(), std::string(std::istreambuf_iterator<char>(file), {}));
    }
    std::ranges::sort(files_);
    load_set();
  }

  void load_edited_set(ByteReader input) const {
    const auto selector = input.read<std::uint8_t>();
    const auto& [path, original] = files_[selector % files_.size()];
    std::string content = apply_edits(original, input);
    if (selector < 240) update_checksum(content);
    std::ofstream(path, std::ios::binary) << content;
    try {
      load_set();
    } catch (const InputError&) {
      // The expected result for most inputs.
    }
    std::ofstream(path, std::ios::binary) << original;
  }

 private:
  void load_set() const {
    LoadedChain chain = chain_;
    const StateRestorer restorer(directory_, chain, registry_);
    const Snapshot snapshot = directory_.read_snapshot(manifest_, kShard);
    try {
      load_pages(snapshot, 0, ShardExecutor(chain_.types[0]).get_tables());
    } catch (const DecodeError&) {
      // A store node refuses such a snapshot.
    }
  }

  FunctionRegistry registry_ = get_builtin_functions();
  LoadedChain chain_ = load_chain({"chain.toml", kSavedConfig}, registry_);
  TemporaryDirectory parent_directory_;
  StateDirectory directory_{parent_directory_.get_path() / "state"};
  Manifest manifest_;
  std::vector<std::pair<std::filesystem::path, std::string>> files_;  // With their valid content.
};

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  static const SavedSet set;
  if (size > 0) set.load_edited_set(ByteReader(ByteView(data, size)));
  return 0;
}
