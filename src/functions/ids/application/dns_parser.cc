#include "dns_parser.h"

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kDnsHeaderBytes = 12;
constexpr std::size_t kMaxDnsNameBytes = 255;
constexpr std::size_t kMaxDnsLabelBytes = 63;
constexpr std::size_t kDnsPointerBits = 0xc0;
constexpr std::int64_t kStepsPerDnsQuestion = 100;

}  // namespace

DnsQuestionReader::DnsQuestionReader(std::string_view message)
    : message_(message), offset_(kDnsHeaderBytes) {
  constexpr std::size_t kResponseFlag = 0x8000;
  FieldReader header(message);
  header.read_number(2);
  if ((header.read_number(2) & kResponseFlag) == 0) remaining_count_ = header.read_number(2);
}

bool DnsQuestionReader::read_name(std::string& name) {
  if (remaining_count_ == 0) return false;
  --remaining_count_;
  name.clear();
  std::size_t offset = offset_;
  bool has_jumped = false;
  // The bound on the steps ends a loop of compression pointers (RFC 1035 section 4.1.4).
  for (std::size_t step = 0; step < kMaxDnsNameBytes && offset < message_.size(); ++step) {
    FieldReader reader(message_.substr(offset));
    const std::size_t length = reader.read_number(1);
    if (length >= kDnsPointerBits) {
      if (!has_jumped) offset_ = offset + 2;
      has_jumped = true;
      offset = ((length - kDnsPointerBits) << 8U) | reader.read_number(1);
    } else if (length == 0) {
      offset_ = (has_jumped ? offset_ : offset + 1) + 4;  // The type and the class follow.
      return true;
    } else {
      if (!name.empty()) name += '.';
      name += reader.read_bytes(length);
      offset += 1 + length;
      if (length > kMaxDnsLabelBytes || name.size() > kMaxDnsNameBytes) break;
    }
    if (reader.is_truncated()) break;
  }
  remaining_count_ = 0;
  is_malformed_ = true;
  return false;
}

bool starts_with_dns_query(std::string_view segment) {
  constexpr std::size_t kResponseAndOpcodeBits = 0xf800;
  FieldReader reader(segment);
  if (reader.read_number(2) <= kDnsHeaderBytes) return false;
  reader.read_number(2);  // The ID.
  return (reader.read_number(2) & kResponseAndOpcodeBits) == 0 && reader.read_number(2) == 1 &&
         reader.read_number(4) == 0 && !reader.is_truncated();
}

void DnsParser::inspect_message(std::string_view message, Range range) {
  if (!transactions_.get_rules(Application::kDns).last_progress) return;
  DnsQuestionReader reader(message);
  while (reader.read_name(name_) && matcher_.charge_steps(kStepsPerDnsQuestion)) {
    question_.start_message(message);
    question_.add_value(Buffer::kDnsQuery, name_, Detail::kDnsName);
    transactions_.match_transaction(question_, range);
  }
  if (reader.is_malformed()) counters_.record_malformed_message();
}

// RFC 1035 section 4.2.2: each message follows its two-byte length.
void DnsParser::inspect_stream(ParserStream& stream, std::string_view bytes) {
  std::uint32_t& message_size = stream.dns_state.message_size;
  while (const auto field = stream.collect_bytes(stream.dns_state.input, bytes,
                                                 message_size == 0 ? 2 : message_size)) {
    const Position end = stream.get_position(bytes);
    if (message_size != 0) inspect_message(*field, {end - message_size, end});
    message_size = message_size == 0 ? FieldReader(*field).read_number(2) : 0;
  }
}

}  // namespace chainkeeper::ids
