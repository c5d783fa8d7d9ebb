#include "nfs_data.h"

#include <algorithm>
#include <array>

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kXdrWordBytes = 4;

// A layout has a character for each XDR field: a digit for that many words, 'o' for opaque bytes,
// 'd' for opaque file data, 'b' for a bitmap, and 's' for a list of security flavors.
struct NfsOperation {
  std::uint64_t code = 0;
  std::string_view argument_layout;
  std::string_view result_layout;
};

// The operations that precede a READ or a WRITE. Any other ends the parsing of its COMPOUND.
constexpr auto kNfsOperations = std::to_array<NfsOperation>({
    {3, "1", "2"},    // ACCESS
    {9, "b", "bo"},   // GETATTR
    {10, "", "o"},    // GETFH
    {15, "o", ""},    // LOOKUP
    {22, "o", ""},    // PUTFH
    {24, "", ""},     // PUTROOTFH
    {25, "7", "1d"},  // READ
    {31, "", ""},     // RESTOREFH
    {32, "", ""},     // SAVEFH
    {33, "o", "s"},   // SECINFO
    {38, "7d", "4"},  // WRITE
    {52, "1", "s"},   // SECINFO_NO_NAME
    {53, "8", "9"},   // SEQUENCE
});

class NfsReader : public FieldReader {
 public:
  NfsReader(std::string_view message, std::vector<std::string_view>& data)
      : FieldReader(message), data_(data) {}

  // RFC 5531 section 9.
  void read_call() {
    constexpr std::uint64_t kCompoundProcedure = 1;
    constexpr std::uint64_t kWriteProcedure = 7;
    read_fields("4");
    const std::uint64_t version = read_word();
    const std::uint64_t procedure = read_word();
    read_fields("1o1o");
    if (version == 3 && procedure == kWriteProcedure) read_fields("o4d");
    if (version == 4 && procedure == kCompoundProcedure) read_compound(/*is_request=*/true);
  }

  // A reply does not name its procedure. That to a READ of version 3 is known by its two equal
  // counts, whose data ends the message.
  void read_reply() {
    read_fields("4o2");
    NfsReader version3 = *this;
    version3.read_fields(version3.read_word() == 1 ? "777" : "");
    const std::uint64_t count = version3.read_word();
    version3.read_word();
    const std::string_view data = version3.read_opaque();
    if (count == 0 || version3.has_bytes() || version3.opaque_size_ != count) {
      return read_compound(/*is_request=*/false);
    }
    data_.push_back(data);
  }

 private:
  std::uint64_t read_word() { return read_number(kXdrWordBytes); }

  // A limit may have cut the message short.
  std::string_view read_opaque() {
    opaque_size_ = read_word();
    const std::string_view bytes = get_rest().substr(0, opaque_size_);
    read_bytes((opaque_size_ + kXdrWordBytes - 1) / kXdrWordBytes * kXdrWordBytes);
    return bytes;
  }

  void read_fields(std::string_view layout) {
    constexpr std::uint64_t kGssFlavor = 6;
    for (const char field : layout) {
      if (field == 'o') {
        read_opaque();
      } else if (field == 'd') {
        data_.push_back(read_opaque());
      } else if (field == 's') {
        for (std::uint64_t count = read_word(); count > 0 && has_bytes(); --count) {
          if (read_word() == kGssFlavor) read_fields("o2");
        }
      } else {
        read_bytes(kXdrWordBytes * (field == 'b' ? read_word() : field - '0'));
      }
    }
  }

  // RFC 8881 section 16.2.
  void read_compound(bool is_request) {
    read_fields(is_request ? "o2" : "o1");
    while (has_bytes()) {
      const auto* operation = std::ranges::find(kNfsOperations, read_word(), &NfsOperation::code);
      if (operation == kNfsOperations.end() || (!is_request && read_word() != 0)) return;
      read_fields(is_request ? operation->argument_layout : operation->result_layout);
    }
  }

  std::vector<std::string_view>& data_;
  std::uint64_t opaque_size_ = 0;  // The declared size of the latest opaque field.
};

}  // namespace

bool is_nfs_call(std::string_view message) {
  constexpr std::string_view kTypeVersionAndProgram("\0\0\0\0\0\0\0\2\0\1\x86\xa3", 12);
  return message.size() > kXdrWordBytes &&
         message.substr(kXdrWordBytes).starts_with(kTypeVersionAndProgram);
}

bool list_nfs_data(std::string_view message, bool is_request, std::vector<std::string_view>& data) {
  FieldReader header(message);
  header.read_bytes(kXdrWordBytes);
  if (header.read_number(kXdrWordBytes) != (is_request ? 0 : 1)) return false;
  NfsReader reader(message, data);
  is_request ? reader.read_call() : reader.read_reply();
  return true;
}

}  // namespace chainkeeper::ids
