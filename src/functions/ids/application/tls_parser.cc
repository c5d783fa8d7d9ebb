#include "tls_parser.h"

#include <algorithm>
#include <array>
#include <utility>

#include "field_reader.h"
#include "protocol_detection.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kTlsRecordHeaderBytes = 5;
constexpr char kTlsAlertRecord = 21;

// Removes a record, which may be incomplete, and returns its handshake bytes (RFC 8446 section
// 5.1). A warning alert may stand between handshake records. Returns nothing at any other record.
std::optional<std::string_view> take_handshake_fragment(std::string_view& records) {
  const char type = records.front();
  if (type != kTlsHandshakeRecord && type != kTlsAlertRecord) return std::nullopt;
  FieldReader header(take_bytes(records, kTlsRecordHeaderBytes));
  header.read_bytes(3);
  const std::string_view fragment = take_bytes(records, header.read_number(2));
  return type == kTlsHandshakeRecord ? fragment : std::string_view();
}

// Returns the records up to the end of their first `handshake_size` handshake bytes.
std::string_view cut_handshake_records(std::string_view records, std::size_t handshake_size) {
  if (starts_with_ssl2_record(records)) return records.substr(0, handshake_size);
  for (std::string_view rest = records;;) {
    const std::string_view fragment = take_handshake_fragment(rest).value_or("");
    if (handshake_size <= fragment.size())
      return {records.data(), fragment.data() + handshake_size};
    handshake_size -= fragment.size();
  }
}

}  // namespace

bool join_handshake_fragments(std::string_view records, std::string& handshake) {
  handshake.clear();
  while (!records.empty()) {
    const auto fragment = take_handshake_fragment(records);
    if (!fragment) return false;
    handshake += *fragment;
  }
  return true;
}

void TlsParser::parse_bytes(std::string_view& bytes) {
  ParserState& state = stream_.state;
  stream_.get_inspection().may_be_repeated |= state.message_flags != 0;
  const Position begin = stream_.get_position(bytes) - state.input.size;
  const std::string_view part = take_bytes(bytes, kMaxHandshakeBytes - state.input.size);
  if (state.input.size + part.size() >= state.number) {
    const auto records = stream_.join_log(state.input, part);
    if (!records) return;
    const bool is_ssl2 = starts_with_ssl2_record(*records);
    const bool may_continue = is_ssl2 || join_handshake_fragments(*records, handshake_bytes_);
    const auto layout = is_ssl2
                            ? handshake_.parse_ssl2_hello(*records, stream_.is_to_server())
                            : handshake_.parse_messages(handshake_bytes_, stream_.is_to_server());
    const bool needs_more = match_new_parts(layout, *records, begin);
    if (layout.is_malformed) return stream_.stop_at_malformed_data();
    if (!needs_more || !may_continue || layout.has_ended)
      return stream_.start_parser(Parser::kNone);
    state.number = records->size() + layout.missing_size;
  }
  if (state.input.size + part.size() == kMaxHandshakeBytes) return stream_.stop_at_limit();
  stream_.append_log(state.input, part);
}

// Returns whether a rule needs a later part.
bool TlsParser::match_new_parts(const TlsHandshake::Layout& layout, std::string_view records,
                                Position begin) {
  const std::array parts{std::pair(kServerNameProgress, layout.server_name_end),
                         std::pair(kHelloProgress, layout.hello_end),
                         std::pair(kCertificateProgress, layout.certificate_end)};
  for (std::uint8_t& index = stream_.state.phase; index < parts.size(); ++index) {
    const auto [progress, end] = parts[index];
    if (!transactions_.get_rules(Application::kTls).needs_progress(progress)) return false;
    if (end == 0) return true;
    // Which bytes after `end` have arrived depends on the segment boundaries.
    const std::string_view payload = cut_handshake_records(records, end);
    handshake_.set_payload(payload);
    handshake_.set_progress(progress);
    transactions_.match_transaction(handshake_, {begin, begin + std::ssize(payload)}, progress,
                                    progress);
  }
  return false;
}

}  // namespace chainkeeper::ids
