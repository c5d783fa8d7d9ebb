#include "smb_data.h"

#include <algorithm>

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kSmb1HeaderBytes = 32;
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

// [MS-CIFS] sections 2.2.4.42.2 (READ_ANDX) and 2.2.4.43.1 (WRITE_ANDX). By section 2.2.3.4, each
// AndX command names the next one and its offset.
void list_smb1_data(std::string_view message, bool is_request,
                    std::vector<std::string_view>& data) {
  constexpr std::string_view kAndXCommands = "\x24\x2d\x2e\x2f\x73\x74\x75\xa2";
  std::size_t command = read_smb_number(message, 4, 1);
  for (std::size_t offset = kSmb1HeaderBytes;
       kAndXCommands.find(static_cast<char>(command)) != std::string_view::npos;) {
    const auto read_word = [&](std::size_t index) {
      return read_smb_number(message, offset + 1 + 2 * index, 2);
    };
    if (command == (is_request ? 0x2f : 0x2e)) {
      data.push_back(
          is_request ? get_smb_bytes(message, read_word(11), (read_word(9) << 16U) | read_word(10))
                     : get_smb_bytes(message, read_word(6), (read_word(7) << 16U) | read_word(5)));
    }
    if (read_word(1) <= offset) return;
    command = read_word(0) & 0xffU;
    offset = read_word(1);
  }
}

// [MS-SMB2] sections 2.2.20 (READ) and 2.2.21 (WRITE). An error response has no data offset.
std::string_view find_smb2_data(std::string_view message, bool is_request) {
  const std::size_t offset = read_smb_number(message, kSmb2HeaderBytes + 2, is_request ? 2 : 1);
  if (read_smb_number(message, 12, 2) != (is_request ? 9 : 8) || offset == 0) return {};
  return get_smb_bytes(message, offset, read_smb_number(message, kSmb2HeaderBytes + 4, 4));
}

}  // namespace

bool list_smb_data(std::string_view message, bool is_request, std::vector<std::string_view>& data) {
  if (get_smb_bytes(message, 1, 3) != "SMB") return false;
  if (message.starts_with('\xff')) list_smb1_data(message, is_request, data);
  // [MS-SMB2] section 3.2.4.1.4: NextCommand joins the commands of a compound message.
  while (message.starts_with("\xfeSMB")) {
    const std::size_t size = read_smb_number(message, 20, 4);
    data.push_back(find_smb2_data(
        take_bytes(message, size < kSmb2HeaderBytes ? message.size() : size), is_request));
  }
  return true;
}

}  // namespace chainkeeper::ids
