#include <set>
#include <utility>

#include "export/ipfix_record.h"
#include "export/record_encoder.h"

namespace chainkeeper {
namespace {

// RFC 7011 sections 3.1 to 3.4.
constexpr std::uint16_t kIpfixVersion = 10;
constexpr std::uint16_t kTemplateSetId = 2;
constexpr std::size_t kIpfixHeaderBytes = 16;
constexpr std::size_t kSetHeaderBytes = 4;
constexpr std::size_t kFieldSpecifierBytes = 4;
// Fits the minimum MTU of IPv6, and the largest record with its template.
constexpr std::size_t kMaxIpfixMessageBytes = 1232;

class IpfixEncoder final : public RecordEncoder {
 public:
  IpfixEncoder(bool is_stream, std::uint32_t observation_domain)
      : is_stream_(is_stream), observation_domain_(observation_domain) {}

  bool add_event(const EventPrefix& /*prefix*/, std::string_view line) override {
    IpfixRecord record;
    try {
      record = make_ipfix_record(line);
    } catch (const std::exception&) {
      return false;
    }
    const std::size_t max_added_byte_count =
        (3 * kSetHeaderBytes) + record.field_specifiers.size() + record.values.size();
    if (bodies_.empty() || kIpfixHeaderBytes + bodies_.back().sets.size() + max_added_byte_count >
                               kMaxIpfixMessageBytes) {
      start_message();
    }
    if (sent_template_ids_.insert(record.template_id).second) {
      std::string template_record;
      append_big_endian(record.template_id, 2, template_record);
      append_big_endian(record.field_specifiers.size() / kFieldSpecifierBytes, 2, template_record);
      append_to_set(kTemplateSetId, template_record + record.field_specifiers);
    }
    append_to_set(record.template_id, record.values);
    ++bodies_.back().record_count;
    return true;
  }

  std::vector<std::string> take_messages(Time now) override {
    std::vector<std::string> messages;
    for (const Body& body : std::exchange(bodies_, {})) {
      std::string& message = messages.emplace_back();
      append_big_endian(kIpfixVersion, 2, message);
      append_big_endian(kIpfixHeaderBytes + body.sets.size(), 2, message);
      append_big_endian(now.time_since_epoch() / std::chrono::seconds(1), 4, message);
      append_big_endian(sequence_number_, 4, message);
      append_big_endian(observation_domain_, 4, message);
      message += body.sets;
      sequence_number_ += body.record_count;  // RFC 7011 section 3.1: templates do not count.
    }
    return messages;
  }

 private:
  struct Body {
    std::string sets;
    std::uint32_t record_count = 0;
    std::uint16_t last_set_id = 0;
    std::size_t last_set_offset = 0;
  };

  // Each datagram has its templates, so a receiver that has restarted decodes the very next one.
  void start_message() {
    bodies_.emplace_back();
    if (!is_stream_) sent_template_ids_.clear();
  }

  void append_to_set(std::uint16_t set_id, std::string_view bytes) {
    Body& body = bodies_.back();
    if (std::exchange(body.last_set_id, set_id) != set_id) {
      body.last_set_offset = body.sets.size();
      append_big_endian(set_id, 2, body.sets);
      append_big_endian(0, 2, body.sets);
    }
    body.sets += bytes;
    store_big_endian16(reinterpret_cast<std::uint8_t*>(&body.sets[body.last_set_offset + 2]),
                       body.sets.size() - body.last_set_offset);
  }

  bool is_stream_;
  std::uint32_t observation_domain_;
  std::uint32_t sequence_number_ = 0;
  std::set<std::uint16_t> sent_template_ids_;
  std::vector<Body> bodies_;
};

}  // namespace

std::unique_ptr<RecordEncoder> make_ipfix_encoder(const ExportConfig& config) {
  return std::make_unique<IpfixEncoder>(config.transport != ExportTransport::kUdp,
                                        config.observation_domain);
}

}  // namespace chainkeeper
