// Input: the target of an HTTP request. It is also encoded as an event for IPFIX.
#include "base/invariant.h"
#include "export/record_encoder.h"
#include "management/request_target.h"

namespace chainkeeper {
namespace {

void check_target(std::string_view text) {
  try {
    const RequestTarget target = parse_request_target(text);
    const auto address = match_path("/v1/{address}/plan", target.path);
    CHECK_INVARIANT(!address || "/v1/" + *address + "/plan" == target.path, "{} does not match",
                    target.path);
  } catch (const InputError&) {
    // The API answers with status 400.
  }
}

void check_ipfix_size(std::string_view line) {
  const auto encoder = make_ipfix_encoder({.transport = ExportTransport::kUdp});
  encoder->add_event({}, line);
  for (const std::string& message : encoder->take_messages({})) {
    CHECK_INVARIANT(load_big_endian16(get_text_bytes(message).data() + 2) == message.size() &&
                        message.size() <= 1232,
                    "the message has {} bytes", message.size());
  }
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  chainkeeper::check_target(chainkeeper::get_text({data, size}));
  chainkeeper::check_ipfix_size(chainkeeper::get_text({data, size}));
  return 0;
}
