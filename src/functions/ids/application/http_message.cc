#include "http_message.h"

#include <algorithm>
#include <charconv>
#include <iterator>

#include "alert_details.h"
#include "protocol_text.h"
#include "uri.h"

namespace chainkeeper::ids {
namespace {

constexpr int kOkStatus = 200;
constexpr int kPartialContentStatus = 206;

Position clamp_to_position(std::uint64_t number) {
  return static_cast<Position>(std::min<std::uint64_t>(number, kUnbounded));
}

}  // namespace

bool HttpMessage::parse_head(std::string_view head, bool is_request) {
  clear_values();
  is_request_ = is_request;
  head_ = whole_text_ = raw_headers_ = head;
  files_ = nullptr;
  line_ = take_line(raw_headers_);
  headers_.parse_fields(raw_headers_);
  std::string_view rest = line_;
  if (!is_request) {
    protocol_ = take_word(rest);
    status_code_ = take_word(rest);
    status_message_ = rest;
    return starts_ignoring_case(protocol_, "HTTP");
  }
  method_ = take_word(rest);
  // The target may contain spaces, and HTTP/0.9 has no version.
  const auto last_space = std::find_if(rest.rbegin(), rest.rend(), is_whitespace);
  protocol_ = rest.substr(rest.rend() - last_space);
  if (last_space == rest.rend()) protocol_ = {};
  target_ = trim_whitespace(rest.substr(0, rest.size() - protocol_.size()));
  return !target_.empty() && std::ranges::all_of(method_, is_visible_ascii);
}

void HttpMessage::set_whole_text(std::string_view text, bool is_truncated) {
  is_truncated_ = is_truncated;
  whole_text_ = text;
  files_ = nullptr;
  for (const Buffer buffer : {Buffer::kPayload, Buffer::kHttpBody, Buffer::kFileData,
                              Buffer::kFileName, Buffer::kFileSize, Buffer::kFileMagic}) {
    clear_values(buffer);
  }
}

int HttpMessage::get_status_code() const {
  int code = 0;
  std::from_chars(status_code_.data(), status_code_.data() + status_code_.size(), code);
  return code;
}

// As in Suricata, a 101 may have a body. One that names its protocol has none.
bool HttpMessage::is_interim_response() const {
  constexpr int kSwitchingProtocols = 101;
  const int status = is_request_ ? 0 : get_status_code();
  return status / 100 == 1 && (status != kSwitchingProtocols || headers_.find_value("upgrade") ||
                               (!is_chunked() && find_content_length().value_or(0) == 0));
}

bool HttpMessage::is_chunked() const {
  return contains_ignoring_case(headers_.find_value("transfer-encoding").value_or(""), "chunked");
}

bool HttpMessage::is_multipart_request() const {
  return is_request_ && !find_multipart_boundary(headers_).empty();
}

std::optional<std::uint64_t> HttpMessage::find_content_length() const {
  std::string_view text = headers_.find_value("content-length").value_or("");
  if (text.starts_with('+')) text.remove_prefix(1);
  std::uint64_t length = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), length).ec != std::errc()) {
    return std::nullopt;
  }
  return length;
}

std::optional<ContentRange> HttpMessage::find_content_range() const {
  const int status = is_request_ ? 0 : get_status_code();
  if (status != kOkStatus && status != kPartialContentStatus) return std::nullopt;
  const Position length = clamp_to_position(find_content_length().value_or(kUnbounded));
  if (status == kOkStatus) return ContentRange{{0, length}, length};
  return parse_content_range(headers_.find_value("content-range").value_or(""), length);
}

bool HttpMessage::is_partial_content() const {
  return !is_request_ && get_status_code() == kPartialContentStatus;
}

bool HttpMessage::has_byteranges() const {
  return is_partial_content() && !find_content_range() &&
         starts_ignoring_case(headers_.find_value("content-type").value_or(""), "multipart/");
}

// RFC 9110 section 14.4. Clients tolerate other separators, and a missing unit.
std::optional<ContentRange> parse_content_range(std::string_view text, Position max_size) {
  const auto take_number = [&] {
    take_bytes(text, text.find_first_of("0123456789"));
    std::uint64_t number = kUnbounded;
    take_bytes(text,
               std::from_chars(text.data(), text.data() + text.size(), number).ptr - text.data());
    return clamp_to_position(number);
  };
  const Position first = take_number();
  const Position last = take_number();
  const Position file_size = take_number();
  if (first == kUnbounded) return std::nullopt;
  return ContentRange{{first, std::min({last + 1, first + max_size, kUnbounded})},
                      file_size > std::max(first, last) ? file_size : kUnbounded};
}

void HttpMessage::add_details(std::string& details) {
  add_detail(details, Detail::kHttpProtocol, protocol_);
  if (is_request_) {
    details += summarize_request();
    add_detail(details, Detail::kHttpUserAgent, get_value(Buffer::kHttpUserAgent));
    add_detail(details, Detail::kHttpReferer, get_value(Buffer::kHttpReferer));
  } else {
    add_detail(details, Detail::kHttpStatus, status_code_);
    std::string_view content_type = get_value(Buffer::kHttpContentType);
    add_detail(details, Detail::kHttpContentType, take_until(content_type, ';'));
    std::string_view summary = request_details_;
    take_path_detail(summary);
    details += summary;  // Last, because they may be cut.
  }
}

std::string_view HttpMessage::summarize_request() {
  summary_.clear();
  add_detail(summary_, Detail::kHttpMethod, method_);
  add_detail(summary_, Detail::kHttpHost, get_value(Buffer::kHttpHost));
  add_detail(summary_, Detail::kHttpUrl, target_);
  return summary_;
}

void HttpMessage::compute_values(Buffer buffer, Values& values) {
  switch (get_progress(buffer)) {
    case Progress::kStart:
      return compute_line_values(buffer, values);
    case Progress::kHeaders:
      return compute_header_values(buffer, values);
    default:
      return compute_body_values(buffer, values);
  }
}

// The direction of a keyword keeps its rules from asking for a part of the other start line.
void HttpMessage::compute_line_values(Buffer buffer, Values& values) const {
  switch (buffer) {
    case Buffer::kPayload:
      return values.add_view(whole_text_);
    case Buffer::kHttpLine:
      // Suricata ends the line that it composes for HTTP/2 with CRLF.
      return values.add_view(protocol_ == "HTTP/2" ? head_.substr(0, line_.size() + 2) : line_);
    case Buffer::kHttpMethod:
      return values.add_view(method_);
    case Buffer::kHttpUri:
      normalize_resource(split_request_target(target_).resource, values.text);
      return values.add_text();
    case Buffer::kHttpRawUri:
      return values.add_view(target_);
    case Buffer::kHttpProtocol:
      return values.add_view(protocol_);
    case Buffer::kHttpStatusCode:
      return values.add_view(status_code_);
    case Buffer::kHttpStatusMessage:
      return values.add_view(status_message_);
    default:
      return;
  }
}

void HttpMessage::compute_header_values(Buffer buffer, Values& values) {
  switch (buffer) {
    case Buffer::kHttpStart:
      append_header_lines({}, values.text.append(line_).append("\r\n"));
      values.text += "\r\n";
      return values.add_text();
    case Buffer::kHttpHeaders:
      append_header_lines(get_header_name(Buffer::kHttpCookie), values.text);
      return values.add_text();
    case Buffer::kHttpRawHeaders:
      return values.add_view(raw_headers_);
    case Buffer::kHttpHeaderNames:
      if (headers_.get_fields().empty()) return;
      for (const auto& field : headers_.get_fields()) values.text.append("\r\n").append(field.name);
      values.text += "\r\n\r\n";
      return values.add_text();
    case Buffer::kHttpHeader:
      append_header_lines({}, values.text);
      return values.add_text_lines();
    case Buffer::kHttpEvent:
      return list_events(values);
    case Buffer::kHttpHost:
      if (get_values(Buffer::kHttpRawHost).empty()) return;
      values.text = remove_port(get_value(Buffer::kHttpRawHost));
      for (char& character : values.text) character = to_lower(character);
      return values.add_text();
    case Buffer::kHttpRawHost:
      // RFC 9112 section 3.2.2: the host of an absolute target overrides the header.
      if (const auto authority = method_ == "CONNECT" && remove_port(target_) != target_
                                     ? target_
                                     : split_request_target(target_).authority;
          !authority.empty()) {
        return values.add_view(remove_port(authority));
      }
      if (const auto authority = headers_.find_value(":authority");
          authority && protocol_ == "HTTP/2") {
        return values.add_view(*authority);
      }
      [[fallthrough]];
    default:
      if (const auto value = headers_.find_value(get_header_name(buffer))) values.add_view(*value);
  }
}

void HttpMessage::compute_body_values(Buffer buffer, Values& values) {
  const std::string_view body = whole_text_.substr(head_.size());
  if (body.empty()) return;
  if (buffer != Buffer::kHttpBody && is_multipart_request()) {
    list_uploaded_files(buffer, values);
  } else if (buffer == Buffer::kFileSize) {
    if (const auto size = find_body_size()) values.text = std::to_string(*size);
    values.add_text_lines();
  } else if (buffer != Buffer::kFileName) {
    values.add_view(body);
  } else if (const auto name = find_header_parameter(
                 headers_.find_value("content-disposition").value_or(""), "filename")) {
    values.add_view(*name);
  } else {
    std::string_view target =
        is_request_ ? target_ : find_detail(request_details_, Detail::kHttpPath);
    if (target.empty()) target = find_detail(request_details_, Detail::kHttpUrl);
    normalize_resource(split_request_target(take_until(target, '?')).resource, values.text);
    values.add_text();
  }
}

void HttpMessage::list_uploaded_files(Buffer buffer, Values& values) {
  if (files_ == nullptr)
    files_ = &mime_files_.extract_files(headers_, whole_text_.substr(head_.size()));
  for (const MimeFiles::File& file : *files_) {
    if (buffer != Buffer::kFileSize) {
      values.add_view(buffer == Buffer::kFileName ? file.name : file.data);
    } else if (file.is_complete) {
      values.text += std::to_string(file.data.size()) + '\n';
    }
  }
  values.add_text_lines();
}

std::optional<std::uint64_t> HttpMessage::find_body_size() const {
  if (!is_truncated_) return whole_text_.size() - head_.size();
  if (is_chunked() || headers_.find_value("content-encoding")) return std::nullopt;
  if (!file_size_) return find_content_length();
  return *file_size_ == kUnbounded ? std::nullopt : std::optional<std::uint64_t>(*file_size_);
}

void HttpMessage::append_header_lines(std::string_view omitted_name, std::string& text) const {
  for (const auto& field : headers_.get_fields()) {
    if (equals_ignoring_case(field.name, omitted_name)) continue;
    text.append(field.name).append(": ").append(field.value).append("\r\n");
  }
}

void HttpMessage::list_events(Values& values) const {
  if (headers_.find_value("transfer-encoding") &&
      !equals_ignoring_case(headers_.find_value("transfer-encoding").value_or(""), "chunked")) {
    values.add_view(kHttpEventNames[is_request_ ? 0 : 1]);
  }
  if (headers_.find_value("content-length") && !find_content_length()) {
    values.add_view(kHttpEventNames[is_request_ ? 2 : 3]);
  }
  if (is_request_ && protocol_ == "HTTP/1.1" && !headers_.find_value("host")) {
    values.add_view(kHttpEventNames[4]);
  }
}

std::string_view HttpMessage::get_header_name(Buffer buffer) const {
  switch (buffer) {
    case Buffer::kHttpRawHost:
      return "host";
    case Buffer::kHttpCookie:
      return is_request_ ? "cookie" : "set-cookie";
    case Buffer::kHttpUserAgent:
      return "user-agent";
    case Buffer::kHttpReferer:
      return "referer";
    case Buffer::kHttpAccept:
      return "accept";
    case Buffer::kHttpAcceptEncoding:
      return "accept-encoding";
    case Buffer::kHttpAcceptLanguage:
      return "accept-language";
    case Buffer::kHttpConnection:
      return "connection";
    case Buffer::kHttpContentType:
      return "content-type";
    case Buffer::kHttpContentLength:
      return "content-length";
    case Buffer::kHttpLocation:
      return "location";
    case Buffer::kHttpServer:
      return "server";
    default:
      return {};
  }
}

}  // namespace chainkeeper::ids
