#include "protocol/packed_bundle.h"

#include <zlib.h>

#include "base/codec.h"
#include "net/node.h"

namespace chainkeeper {

// The format is the uncompressed size (4 bytes) and a zlib stream.
PackedBundle pack_bundle(const ConfigBundle& bundle) {
  const SharedBytes plain = encode_to_bytes(bundle);
  uLongf byte_count = compressBound(plain.size());
  ByteWriter writer;
  writer.write(static_cast<std::uint32_t>(plain.size()));
  const int result =
      compress2(writer.extend(byte_count), &byte_count, plain.data(), plain.size(), Z_BEST_SPEED);
  CHECK_INVARIANT(result == Z_OK, "compress2 returned {}", result);
  writer.truncate(sizeof(std::uint32_t) + byte_count);
  return PackedBundle(get_text(writer.get_view()));
}

ConfigBundle unpack_bundle(const PackedBundle& packed) {
  ByteReader reader(get_text_bytes(packed));
  uLongf byte_count = reader.read<std::uint32_t>();
  if (byte_count > kMaxMessageBytes) {
    throw DecodeError(fmt::format("the configuration has {} bytes, expected at most {}", byte_count,
                                  kMaxMessageBytes));
  }
  const SharedBytes plain = SharedBytes::allocate(byte_count);
  const ByteView stream = reader.get_remaining();
  if (uncompress(plain.get_mutable_data(), &byte_count, stream.data(), stream.size()) != Z_OK ||
      byte_count != plain.size()) {
    throw DecodeError("the compressed configuration is damaged");
  }
  return decode_from_bytes<ConfigBundle>(plain);
}

}  // namespace chainkeeper
