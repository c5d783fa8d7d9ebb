#include "traffic/gzip.h"

#include <zlib.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <new>

#include "base/byte_reader.h"
#include "base/byte_writer.h"

namespace chainkeeper {

GzipContent decompress_gzip(ByteView input, std::size_t max_byte_count) {
  constexpr std::size_t kStepBytes = std::size_t{1} << 18U;
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  z_stream stream{};
  if (inflateInit2(&stream, kGzipWindowBits) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> cleanup(&stream, inflateEnd);
  ByteWriter output;
  while (output.size() <= max_byte_count) {
    stream.next_in = const_cast<Bytef*>(input.data());
    stream.avail_in = std::min(input.size(), kStepBytes);
    stream.next_out = output.extend(kStepBytes);
    stream.avail_out = kStepBytes;
    const int status = inflate(&stream, Z_NO_FLUSH);
    input = input.subspan(stream.next_in - input.data());
    output.truncate(output.size() - stream.avail_out);
    // Only zeros may follow the last member, as in gzip(1).
    if (status == Z_STREAM_END && std::ranges::any_of(input, std::identity{})) {
      inflateReset(&stream);
    } else if (status == Z_STREAM_END || status == Z_BUF_ERROR) {
      return {output.release(), status == Z_BUF_ERROR};
    } else if (status != Z_OK) {
      throw DecodeError("the gzip data is damaged");
    }
  }
  throw DecodeError(
      fmt::format("the gzip data exceeds {} bytes; decompress the file first", max_byte_count));
}

}  // namespace chainkeeper
