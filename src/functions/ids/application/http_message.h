// The buffers of one HTTP request or response.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "../interval_set.h"
#include "header_list.h"
#include "mime_files.h"
#include "transaction.h"

namespace chainkeeper::ids {

// The *head* is the start line and the header lines.
inline constexpr std::size_t kMaxHttpHeadBytes = 64 << 10;

// The values of Buffer::kHttpEvent, which `app-layer-event` tests.
inline constexpr std::array<std::string_view, 5> kHttpEventNames{
    "http.invalid_transfer_encoding_value_in_request",
    "http.invalid_transfer_encoding_value_in_response",
    "http.invalid_content_length_field_in_request", "http.invalid_content_length_field_in_response",
    "http.missing_host_header"};

// The offsets of a response's body in its file. An unknown end or size is kUnbounded.
struct ContentRange {
  Range range;
  Position file_size = kUnbounded;
};

// Returns nothing if `text` has no first offset. `max_size` bounds the size of the range.
std::optional<ContentRange> parse_content_range(std::string_view text,
                                                Position max_size = kUnbounded);

class HttpMessage : public Transaction {
 public:
  HttpMessage() : Transaction(Application::kHttp) {}

  // Accepts whatever a tolerant server might. Returns false if the start line is not HTTP. `head`
  // must outlive the use of the buffers.
  bool parse_head(std::string_view head, bool is_request);

  // `text` is the head, followed by the decoded body.
  void set_whole_text(std::string_view text, bool is_truncated);

  // For a body that is joined from ranges, whose head has the length of one part.
  void set_file_size(Position file_size) { file_size_ = file_size; }

  // Gives a response the alert details of its request. They stay until the next call.
  void set_request_details(std::string_view details) { request_details_ = details; }

  std::string_view get_request_details() const { return request_details_; }
  std::string_view get_head() const { return head_; }
  const HeaderList& get_headers() const { return headers_; }
  int get_status_code() const;
  bool is_interim_response() const;
  bool expects_continue() const { return is_request_ && headers_.find_value("expect"); }
  bool is_chunked() const;
  bool is_multipart_request() const;

  // Returns nothing if the header is absent or does not start with a number.
  std::optional<std::uint64_t> find_content_length() const;

  // Returns nothing unless the status is 200, or 206 with a Content-Range that has a first offset.
  std::optional<ContentRange> find_content_range() const;

  // Returns whether this is a 206 response whose ranges are the parts of a multipart body.
  bool has_byteranges() const;
  bool is_partial_content() const;  // A 206 response.

  void add_details(std::string& details) override;

  // Returns the details for the method, the host and the URL.
  std::string_view summarize_request();

 private:
  void compute_values(Buffer buffer, Values& values) override;
  void compute_line_values(Buffer buffer, Values& values) const;
  void compute_header_values(Buffer buffer, Values& values);
  void compute_body_values(Buffer buffer, Values& values);
  void append_header_lines(std::string_view omitted_name, std::string& text) const;
  void list_uploaded_files(Buffer buffer, Values& values);
  std::optional<std::uint64_t> find_body_size() const;
  void list_events(Values& values) const;
  std::string_view get_header_name(Buffer buffer) const;

  bool is_request_ = false;
  bool is_truncated_ = false;
  std::optional<Position> file_size_;
  std::string_view head_;
  std::string_view whole_text_;
  std::string_view line_;
  std::string_view method_;
  std::string_view target_;
  std::string_view protocol_;
  std::string_view status_code_;
  std::string_view status_message_;
  std::string_view raw_headers_;
  std::string_view request_details_;
  std::string summary_;
  HeaderList headers_;
  MimeFiles mime_files_;
  const std::vector<MimeFiles::File>* files_ = nullptr;  // Null until they are extracted.
};

}  // namespace chainkeeper::ids
