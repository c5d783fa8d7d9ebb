// Passes the names in DNS queries and TLS ClientHellos to the matcher.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "matcher.h"

namespace chainkeeper::ids {

class NameInspector {
 public:
  NameInspector(const RuleSet& rules, BufferStore& buffers, Matcher& matcher)
      : rules_(rules), buffers_(buffers), matcher_(matcher) {}

  void inspect_datagram(const Inspection& inspection);

  // `bytes` are the next bytes of the packet's stream, from its origin on.
  void inspect_stream(Inspection& inspection, std::string_view bytes);

  // Ends the inspection of a stream whose message boundaries are lost.
  void finish_stream(const Inspection& inspection);

 private:
  // Both skip what ends within the first `inspected_size` bytes, which an earlier call has matched.
  // Returns the bytes of the incomplete last message.
  std::string_view inspect_dns_stream(std::string_view bytes, std::size_t inspected_size);
  // Returns whether the server name may still follow.
  bool inspect_tls_stream(std::string_view bytes, std::size_t inspected_size);

  void inspect_dns_message(std::string_view message);

  const RuleSet& rules_;
  BufferStore& buffers_;
  Matcher& matcher_;
  std::vector<char> message_bytes_;
  std::string handshake_;
  std::string name_;
};

}  // namespace chainkeeper::ids
