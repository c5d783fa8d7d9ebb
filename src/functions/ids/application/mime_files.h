// Extracts the files of a multipart upload (RFC 7578) or of a mail (RFC 2046).
#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "header_list.h"

namespace chainkeeper::ids {

// Returns no bytes unless the entity with `headers` is multipart.
std::string_view find_multipart_boundary(const HeaderList& headers);

class MimeFiles {
 public:
  struct File {
    std::string name;
    std::string_view data;
    bool is_complete = false;  // A delimiter follows it.
  };

  // Finds and decodes the parts that have a file name, also in forwarded mails. The result refers
  // to `body` and is valid until the next call.
  const std::vector<File>& extract_files(const HeaderList& headers, std::string_view body);

 private:
  void add_entity(const HeaderList& headers, std::string_view body, int depth);
  void add_parts(const std::string& delimiter, std::string_view body, int depth);

  std::vector<File> files_;
  std::deque<std::string> decoded_files_;
  HeaderList part_headers_;
  std::size_t reparse_budget_bytes_ = 0;  // Keeps the work linear in the size of the body.
};

}  // namespace chainkeeper::ids
