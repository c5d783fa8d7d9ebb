// Turns the lines of the archive into the messages of one transport session.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "collector/event_line.h"
#include "config/export_config.h"

namespace chainkeeper {

class RecordEncoder {
 public:
  virtual ~RecordEncoder() = default;

  // `prefix` is that of `line`. Returns false if the format cannot represent the event.
  virtual bool add_event(const EventPrefix& prefix, std::string_view line) = 0;
  // Returns the messages of the events added since the last call. For UDP, each is a datagram.
  virtual std::vector<std::string> take_messages(Time now) = 0;
};

// RFC 5424. The message is the event's JSON.
std::unique_ptr<RecordEncoder> make_syslog_encoder(const ExportConfig& config,
                                                   std::string_view host_name);
// RFC 7011 and RFC 8158.
std::unique_ptr<RecordEncoder> make_ipfix_encoder(const ExportConfig& config);

}  // namespace chainkeeper
