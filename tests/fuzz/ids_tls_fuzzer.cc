// The input is the start of a TLS stream. Once a prefix has decided the result, more bytes must not
// change it, or the result would depend on how the stream is cut.
#include <cstdlib>

#include "chainkeeper/bytes.h"
#include "functions/ids/name_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using chainkeeper::ids::Outcome;
  using chainkeeper::ids::read_server_name;
  const std::string_view stream = chainkeeper::get_text({data, size});
  std::string scratch;
  std::string expected_name;
  const auto expected = read_server_name(stream, scratch, expected_name);
  for (std::size_t length = 0; length < size; length += 1 + length / 128) {
    std::string name;
    const auto result = read_server_name(stream.substr(0, length), scratch, name);
    if (result.outcome == Outcome::kIncomplete) continue;
    if (result != expected || (result.outcome == Outcome::kMatch && name != expected_name))
      std::abort();
  }
  return 0;
}
