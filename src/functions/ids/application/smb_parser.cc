#include "smb_parser.h"

#include <algorithm>

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kSessionHeaderBytes = 4;
constexpr std::size_t kSmb1Parameters = 33;
constexpr std::size_t kSmb2HeaderBytes = 64;

std::string_view get_smb_bytes(std::string_view message, std::size_t offset, std::size_t size) {
  return message.substr(std::min(offset, message.size()), size);
}

std::size_t read_smb_number(std::string_view message, std::size_t offset, std::size_t size) {
  std::size_t value = 0;
  for (unsigned shift = 0; const unsigned char byte : get_smb_bytes(message, offset, size)) {
    value |= std::size_t{byte} << shift;
    shift += 8;
  }
  return value;
}

// [MS-CIFS] sections 2.2.4.42.2 (READ_ANDX) and 2.2.4.43.1 (WRITE_ANDX).
std::string_view find_smb1_data(std::string_view message, bool is_request) {
  if (read_smb_number(message, 4, 1) != (is_request ? 0x2f : 0x2e)) return {};
  const auto read_word = [&](std::size_t index) {
    return read_smb_number(message, kSmb1Parameters + 2 * index, 2);
  };
  return is_request ? get_smb_bytes(message, read_word(11), (read_word(9) << 16U) | read_word(10))
                    : get_smb_bytes(message, read_word(6), (read_word(7) << 16U) | read_word(5));
}

// [MS-SMB2] sections 2.2.20 (READ) and 2.2.21 (WRITE). An error response has no data offset.
std::string_view find_smb2_data(std::string_view message, bool is_request) {
  const std::size_t offset = read_smb_number(message, kSmb2HeaderBytes + 2, is_request ? 2 : 1);
  if (read_smb_number(message, 12, 2) != (is_request ? 9 : 8) || offset == 0) return {};
  return get_smb_bytes(message, offset, read_smb_number(message, kSmb2HeaderBytes + 4, 4));
}

}  // namespace

// RFC 1002 section 4.3.1: each message follows its type and length.
void SmbParser::parse_bytes(std::string_view& bytes) {
  ParserState& state = stream_.state;
  if (state.number != 0) {
    const auto message = stream_.collect_bytes(state.input, bytes, state.number);
    if (!message) return;
    state.number = 0;
    inspect_message(*message, stream_.get_position(bytes));
  } else if (state.end_position > stream_.get_position(bytes)) {
    take_bytes(bytes, state.end_position - stream_.get_position(bytes));
  } else if (const auto header = stream_.collect_bytes(state.input, bytes, kSessionHeaderBytes)) {
    FieldReader reader(*header);
    const bool is_session_message = reader.read_number(1) == 0;
    const auto size = static_cast<Position>(reader.read_number(3));
    state.end_position = stream_.get_position(bytes) + size;
    if (is_session_message) state.number = std::min(size, settings_.body_depth);
  }
  if (state.end_position == stream_.get_position(bytes)) state.end_position = 0;
}

void SmbParser::inspect_message(std::string_view message, Position end) {
  if (get_smb_bytes(message, 1, 3) != "SMB") return stream_.stop_at_malformed_data();
  const auto inspect_data = [&](std::string_view data) {
    if (data.empty()) return;
    transfer_.start_message(message);
    transfer_.add_value(Buffer::kFileData, data);
    transactions_.match_transaction(transfer_, {end - std::ssize(message), end});
  };
  if (message.starts_with('\xff')) inspect_data(find_smb1_data(message, stream_.is_to_server()));
  // [MS-SMB2] section 3.2.4.1.4: NextCommand joins the commands of a compound message.
  for (std::string_view rest = message; rest.starts_with("\xfeSMB");) {
    const std::size_t size = read_smb_number(rest, 20, 4);
    inspect_data(find_smb2_data(take_bytes(rest, size < kSmb2HeaderBytes ? rest.size() : size),
                                stream_.is_to_server()));
  }
}

}  // namespace chainkeeper::ids
