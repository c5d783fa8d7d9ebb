// The encoding of shared operations and of their results.
//
// An operation is its stamp time (8 bytes), code (1), size (1), whether it needs a result (1), and
// its bytes. Each operation that needs a result has one: a size (1) and its bytes.
#pragma once

#include <cstdint>

#include "base/byte_reader.h"
#include "base/byte_writer.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

struct EncodedOperation {
  Time time;
  std::uint8_t code = 0;
  bool needs_result = false;
  ByteView bytes;
};

inline constexpr std::size_t kOperationHeaderBytes = 11;

inline void write_operation(ByteWriter& writer, const EncodedOperation& operation) {
  std::uint8_t* output = writer.extend(kOperationHeaderBytes + operation.bytes.size());
  store_unaligned(output, operation.time);
  output[8] = operation.code;
  output[9] = operation.bytes.size();
  output[10] = operation.needs_result ? 1 : 0;
  std::memcpy(output + kOperationHeaderBytes, operation.bytes.data(), operation.bytes.size());
}

// Throws DecodeError.
inline EncodedOperation read_operation(ByteReader& reader) {
  const std::uint8_t* header = reader.read_bytes(kOperationHeaderBytes).data();
  return {load_unaligned<Time>(header), header[8], header[10] != 0, reader.read_bytes(header[9])};
}

// Throws DecodeError.
inline std::size_t count_operations(ByteView operations) {
  std::size_t count = 0;
  for (ByteReader reader(operations); !reader.is_at_end(); ++count) read_operation(reader);
  return count;
}

}  // namespace chainkeeper
