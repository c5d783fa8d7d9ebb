// Detects the application protocol of a flow, and passes its bytes to that protocol's parser.
#pragma once

#include <memory>
#include <string_view>

#include "../matcher.h"
#include "../settings.h"

namespace chainkeeper::ids {

class FlowTable;

// Each method applies to the stream of the inspected packet, which the Matcher has started.
class ApplicationInspector {
 public:
  ApplicationInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                       QuotaTable& quotas, BufferStore& buffers, FlowTable& flows,
                       Matcher& matcher);
  ~ApplicationInspector();

  void release_subscriber(const HostRange& hosts);

  void inspect_datagram(Inspection& inspection);

  // `bytes` start at the stream's next position.
  void inspect_stream(Inspection& inspection, std::string_view bytes) {
    // Most bytes are ciphertext.
    if (!inspection.get_stream().is_unparsed || inspection.flow.application != Application::kTls) {
      parse_stream(inspection, bytes);
    } else if (inspection.is_to_server() && !bytes.empty() &&
               bytes.front() != kTlsApplicationRecord) {
      parse_repeated_hello(inspection, bytes);
    }
  }

  // Follows Inspection::has_identified_greeting. Requires that the stream has Parser::kDetection.
  void match_greeting(Inspection& inspection);

  // Inspects an incomplete message as it is, because its sender has closed the stream.
  void close_stream(Inspection& inspection);

  // Stops the parser, because bytes are missing. It resumes at a segment that starts a message.
  void interrupt_stream(Inspection& inspection);

 private:
  struct Parsers;

  static constexpr char kTlsApplicationRecord = 23;

  void parse_repeated_hello(Inspection& inspection, std::string_view bytes);
  void parse_stream(Inspection& inspection, std::string_view bytes);
  void run_parsers(std::string_view bytes);
  void restore_saved_bytes(std::string_view& bytes);
  void stop_parsers(Inspection& inspection, bool is_closed);
  bool decide_roles(std::string_view bytes);
  void match_saved_bytes(std::string_view bytes, Application previous);
  void detect_protocol(std::string_view& bytes);

  const std::unique_ptr<Parsers> parsers_;
};

// Whether `bytes`, from any position in the stream of `packet`, start a known protocol's message.
bool matches_protocol_signature(const Packet& packet, bool is_to_server, std::string_view bytes);

// Whether the first segment seen of a stream starts a message, and so must be parsed at once.
bool starts_application_message(const Packet& packet, bool is_to_server);

}  // namespace chainkeeper::ids
