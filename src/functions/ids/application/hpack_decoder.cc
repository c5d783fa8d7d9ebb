#include "hpack_decoder.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <new>

#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include "chainkeeper/bytes.h"
#include "http_message.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxDynamicTableBytes = 64 << 10;

using Inflater = std::unique_ptr<nghttp2_hd_inflater, void (*)(nghttp2_hd_inflater*)>;

Inflater make_inflater() {
  nghttp2_hd_inflater* pointer = nullptr;
  if (nghttp2_hd_inflate_new(&pointer) != 0) throw std::bad_alloc();
  Inflater inflater(pointer, nghttp2_hd_inflate_del);
  if (nghttp2_hd_inflate_change_table_size(pointer, kMaxDynamicTableBytes) != 0) {
    throw std::bad_alloc();
  }
  return inflater;
}

// Calls `visit(name, value)` for each field.
template <typename Visit>
bool inflate_header_block(const Inflater& inflater, std::string_view block, Visit visit) {
  for (unsigned flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
    nghttp2_nv field{};
    int result_flags = 0;
    const auto size = nghttp2_hd_inflate_hd2(inflater.get(), &field, &result_flags,
                                             get_text_bytes(block).data(), block.size(), 1);
    if (size == NGHTTP2_ERR_NOMEM) throw std::bad_alloc();
    if (size < 0) return false;
    block.remove_prefix(size);
    flags = result_flags;
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0) {
      visit(get_text({field.name, field.namelen}), get_text({field.value, field.valuelen}));
    }
  }
  nghttp2_hd_inflate_end_headers(inflater.get());
  return true;
}

// RFC 7541 section 5.1.
void append_hpack_integer(unsigned flags, unsigned prefix_mask, std::size_t value,
                          std::string& block) {
  block += static_cast<char>(flags | std::min<std::size_t>(value, prefix_mask));
  if (value < prefix_mask) return;
  for (value -= prefix_mask; value >= 0x80; value >>= 7U) block += static_cast<char>(value | 0x80U);
  block += static_cast<char>(value);
}

// Writes a size update (section 6.3), then each entry with incremental indexing (section 6.2.1).
void save_dynamic_table(nghttp2_hd_inflater* inflater, std::string& table) {
  constexpr std::size_t kStaticEntryCount = 61;
  table.clear();
  append_hpack_integer(0x20, 0x1f, nghttp2_hd_inflate_get_max_dynamic_table_size(inflater), table);
  for (std::size_t index = nghttp2_hd_inflate_get_num_table_entries(inflater);
       index > kStaticEntryCount; --index) {
    const nghttp2_nv& entry = *nghttp2_hd_inflate_get_table_entry(inflater, index);
    table += '\x40';
    for (const ByteView text :
         {ByteView(entry.name, entry.namelen), {entry.value, entry.valuelen}}) {
      append_hpack_integer(0, 0x7f, text.size(), table);
      table += get_text(text);
    }
  }
}

}  // namespace

bool decode_header_block(std::string_view block, bool is_request, std::string& table,
                         std::string& head) {
  const Inflater inflater = make_inflater();
  std::string method = "-";
  std::string path = "-";
  std::string status;
  head.clear();
  const auto add_field = [&](std::string_view name, std::string_view value) {
    if (head.size() + name.size() + value.size() > kMaxHttpHeadBytes) return;
    // A line break would let a field end the head, or pose as another field.
    const auto line_begin = std::ssize(head);
    head.append(name).append(": ").append(value);
    std::replace(head.begin() + line_begin, head.end(), '\n', ' ');
    value = std::string_view(head).substr(head.size() - value.size());
    if (name == ":method" && !value.empty()) method = value;
    if (name == ":path" && !value.empty()) path = value;
    if (name == ":status") status = value;
    head += "\r\n";
  };
  if (!inflate_header_block(inflater, table, [](auto /*name*/, auto /*value*/) {}) ||
      !inflate_header_block(inflater, block, add_field)) {
    return false;
  }
  save_dynamic_table(inflater.get(), table);
  head = is_request ? fmt::format("{} {} HTTP/2\r\n{}\r\n", method, path, head)
                    : fmt::format("HTTP/2 {}\r\n{}\r\n", status, head);
  return true;
}

}  // namespace chainkeeper::ids
