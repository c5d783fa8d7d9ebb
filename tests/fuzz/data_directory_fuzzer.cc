// The files of a store node: their framing, and behind its checksums an image and its recovery.
#include <fuzzer/FuzzedDataProvider.h>

#include "disk/frame_file.h"
#include "disk/image.h"
#include "store/partition/partition_state.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxFrameCount = 8;

SharedBytes copy_text(const std::string& text) {
  return SharedBytes::copy_from(get_text_bytes(text));
}

// A partition that has loaded an image writes one with the same rows.
void check_round_trip(disk::Image image) {
  Chain chain;
  for (const disk::StoredFunction& function : image.header.functions) {
    if (find_function_index(chain.functions, function.id) || chain.functions.size() == 2) return;
    chain.functions.push_back({.name = function.name, .type = function.type, .id = function.id});
  }
  PartitionState state(chain, ConfigVersion{1});
  state.load_image(image);
  disk::ImageHeader header;
  disk::Update update;
  state.fill_image(header, update);
  const std::vector frames{encode_to_bytes(header), encode_to_bytes(update)};
  for (const auto& [key, rows] : disk::decode_image(frames).tables) {
    CHECK_INVARIANT(std::ranges::equal(disk::encode_rows(rows).get_view(),
                                       disk::encode_rows(image.tables.at(key)).get_view()),
                    "table {} of function {} has changed", key.second, key.first);
  }
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  FuzzedDataProvider input(data, size);
  try {
    if (input.ConsumeBool()) {
      disk::read_frames(copy_text(input.ConsumeRemainingBytesAsString()));
      return 0;
    }
    std::vector<SharedBytes> frames;
    while (input.remaining_bytes() > 0 && frames.size() < kMaxFrameCount) {
      // Zeros complete a frame, so that a short input reaches the rows.
      frames.push_back(copy_text(input.ConsumeRandomLengthString() + std::string(256, '\0')));
    }
    check_round_trip(disk::decode_image(frames));
  } catch (const DecodeError&) {
    return 0;
  }
  return 0;
}
