#include "file_transfer_parser.h"

#include <algorithm>

#include "field_reader.h"
#include "nfs_data.h"
#include "smb_data.h"

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kStepsPerTransfer = 100;

}  // namespace

// Each message follows a byte of flags and its length (RFC 1002 section 4.3.1, RFC 5531 section
// 11).
void FileTransferParser::parse_bytes(std::string_view& bytes) {
  constexpr std::size_t kHeaderBytes = 4;
  ParserState& state = stream_.state;
  if (state.number != 0) {
    const auto message = stream_.collect_bytes(state.input, bytes, state.number);
    if (!message) return;
    state.number = 0;
    inspect_message(*message, stream_.get_position(bytes));
  } else if (state.end_position > stream_.get_position(bytes)) {
    take_bytes(bytes, state.end_position - stream_.get_position(bytes));
  } else if (const auto header = stream_.collect_bytes(state.input, bytes, kHeaderBytes)) {
    FieldReader reader(*header);
    // NetBIOS has further types of packet, which carry no SMB.
    const bool has_message =
        reader.read_number(1) == 0 || transfer_.get_application() == Application::kNfs;
    const auto size = static_cast<Position>(reader.read_number(3));
    state.end_position = stream_.get_position(bytes) + size;
    if (has_message) state.number = std::min(size, settings_.body_depth);
  }
  if (state.end_position == stream_.get_position(bytes)) state.end_position = 0;
}

void FileTransferParser::inspect_message(std::string_view message, Position end) {
  const auto list_data =
      transfer_.get_application() == Application::kNfs ? list_nfs_data : list_smb_data;
  data_.clear();
  if (!list_data(message, stream_.is_to_server(), data_)) return stream_.stop_at_malformed_data();
  for (const std::string_view data : data_) {
    if (data.empty() || !stream_.charge_steps(kStepsPerTransfer)) continue;
    match_transfer(message, data, {end - std::ssize(message), end});
  }
}

void FileTransferParser::inspect_datagram(std::string_view message) {
  data_.clear();
  list_nfs_data(message, is_nfs_call(message), data_);
  for (const std::string_view data : data_) {
    if (!data.empty() && matcher_.charge_steps(kStepsPerTransfer))
      match_transfer(message, data, {});
  }
}

void FileTransferParser::match_transfer(std::string_view message, std::string_view data,
                                        Range range) {
  transfer_.start_message(message);
  transfer_.add_value(Buffer::kFileData, data);
  transactions_.match_transaction(transfer_, range);
}

}  // namespace chainkeeper::ids
