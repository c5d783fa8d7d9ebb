#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "base/json_text.h"
#include "export/record_encoder.h"

namespace chainkeeper {
namespace {

// RFC 5424 section 6.2.1.
constexpr int kLocal0Facility = 16;
constexpr int kWarningSeverity = 4;
constexpr int kInformationalSeverity = 6;
constexpr std::size_t kMaxSyslogDatagramBytes = 65'507;

// RFC 5424 section 6: a header field has 1 to `max_size` printable ASCII characters.
std::string format_header_field(std::string_view text, std::size_t max_size) {
  std::string field(text.empty() ? "-" : text.substr(0, max_size));
  std::ranges::replace_if(
      field, [](char value) { return value < '!' || value > '~'; }, '_');
  return field;
}

class SyslogEncoder final : public RecordEncoder {
 public:
  SyslogEncoder(bool is_stream, std::string_view host_name)
      : is_stream_(is_stream), host_name_(format_header_field(host_name, 255)) {}

  // JSON has no raw control character, so a subscriber's text cannot start another message.
  bool add_event(const EventPrefix& prefix, std::string_view line) override {
    const int severity = prefix.event_type == "alert" ? kWarningSeverity : kInformationalSeverity;
    // RFC 5424 section 6.2.3 does not allow the "+0000" of format_time.
    std::string message =
        fmt::format("<{}>1 {}Z {} chainkeeper - {} - {}", (8 * kLocal0Facility) + severity,
                    prefix.timestamp.substr(0, prefix.timestamp.find('+')), host_name_,
                    format_header_field(prefix.event_type, 32), escape_terminal_controls(line));
    if (is_stream_) {
      // RFC 5425 section 4.3 and RFC 6587 section 3.4.1. The counted newline suits line readers.
      message = fmt::format("{} {}\n", message.size() + 1, message);
    } else if (message.size() > kMaxSyslogDatagramBytes) {
      return false;
    }
    messages_.push_back(std::move(message));
    return true;
  }

  std::vector<std::string> take_messages(Time /*now*/) override {
    return std::exchange(messages_, {});
  }

 private:
  bool is_stream_;
  std::string host_name_;
  std::vector<std::string> messages_;
};

}  // namespace

std::unique_ptr<RecordEncoder> make_syslog_encoder(const ExportConfig& config,
                                                   std::string_view host_name) {
  return std::make_unique<SyslogEncoder>(config.transport != ExportTransport::kUdp, host_name);
}

}  // namespace chainkeeper
