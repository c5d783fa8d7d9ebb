// The input is a DNS message. Its names must be bounded in length and in number.
#include <cstdlib>

#include "chainkeeper/bytes.h"
#include "functions/ids/application/dns_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  chainkeeper::ids::DnsQuestionReader reader(chainkeeper::get_text({data, size}));
  std::string name;
  for (std::size_t name_count = 1; reader.read_name(name); ++name_count) {
    if (name.size() > 255 || name_count > size) std::abort();
  }
  return 0;
}
