// Input: a selector, and then edits of a sealed file, edits of the content of its summary,
// or a message to a collector's file server. Reading must succeed or throw InputError, and handling
// must succeed or throw DecodeError or InputError.
#include <zstd.h>

#include <fstream>

#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/file_exchange.h"
#include "collector/port_lookup.h"
#include "collector/sealed_file.h"
#include "launcher/interrupt.h"
#include "support/discarding_transport.h"

namespace chainkeeper {
namespace {

// Each edit is a 16-bit offset and a new byte.
std::string replace_bytes(std::string content, ByteView edits) {
  for (; edits.size() >= 3; edits = edits.subspan(3)) {
    content[load_unaligned<std::uint16_t>(edits.data()) % content.size()] =
        static_cast<char>(edits[2]);
  }
  return content;
}

class SealedArchive {
 public:
  SealedArchive() {
    const Json fields{{"action", "allocate"},
                      {"first_port", 1024},
                      {"last_port", 1535},
                      {"public_ip", "198.18.0.1"},
                      {"subscriber_ip", "100.64.0.1"}};
    archive_.add_events(0, {{.time = Time(1s)}, {0, 1, 1, Time(3s)}},
                        format_event(Time(2s), "nat_block", 0, 0, fields) + '\n', {});
    archive_.commit_events({});
    archive_.close_file({});
    files_.seal_next_file(archive_.get_open_file().number);
    std::ifstream file(path_, std::ios::binary);
    original_.assign(std::istreambuf_iterator<char>(file), {});
    summary_ = get_text(encode_to_bytes(SealedFile(path_).get_summary()).get_view());
  }

  void run_input(std::uint8_t selector, ByteView input) {
    std::ofstream(path_, std::ios::binary)
        << (selector % 3 == 0   ? replace_bytes(original_, input)
            : selector % 3 == 1 ? replace_summary(replace_bytes(summary_, input))
                                : original_);
    try {
      selector % 3 == 2 ? handle_message(input) : read_files();
    } catch (const InputError&) {
      return;
    }
  }

 private:
  // The frame is valid, so the edits reach the decoder.
  std::string replace_summary(const std::string& summary) const {
    const std::string trailer = original_.substr(original_.size() - sizeof(SealedTrailer));
    std::string frame(ZSTD_compressBound(summary.size()), '\0');
    frame.resize(ZSTD_compress(frame.data(), frame.size(), summary.data(), summary.size(), 1));
    return original_.substr(0, load_unaligned<std::uint32_t>(get_text_bytes(trailer).data())) +
           frame + trailer;
  }

  void read_files() const {
    SealedFile(path_).check_integrity();
    find_port_history({directory_.get_path()}, {*parse_address("198.18.0.1"), 1024, Time(2s)});
    visit_events({directory_.get_path()}, {}, [](std::string_view) {});
  }

  void handle_message(ByteView message) {
    DiscardingTransport transport;
    FileExchange exchange(transport, files_);
    exchange.update_state(archive_.get_open_file(), /*is_sealed=*/true, {NodeId{2}});
    exchange.poll({});
    try {
      exchange.handle_message(NodeId{2}, message, {});
    } catch (const DecodeError&) {
      return;
    }
  }

  TemporaryDirectory directory_;
  EventArchive archive_{directory_.get_path(), {.cluster_id = 1, .partition_count = 1}, {}};
  ClosedFiles files_{directory_.get_path()};
  std::filesystem::path path_ = files_.get_path({"", 1});
  std::string original_;
  std::string summary_;
};

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static chainkeeper::SealedArchive archive;
  if (size > 0) archive.run_input(data[0], {data + 1, size - 1});
  return 0;
}
