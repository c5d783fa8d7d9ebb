#include "protocol_detection.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

using namespace std::string_view_literals;

enum class SignatureSender : std::uint8_t { kClient, kServer, kEither };

struct ProtocolSignature {
  std::string_view prefix;  // A later '?' is any byte. The case of letters is ignored.
  Application application = Application::kFailed;
  SignatureSender sender = SignatureSender::kClient;
  bool applies_midway = false;
  std::uint16_t server_port = 0;  // 0 for any.
};

constexpr ProtocolSignature make_method_signature(std::string_view prefix) {
  return {prefix, Application::kHttp, SignatureSender::kClient, true};
}

// The first that fits decides.
constexpr auto kProtocolSignatures = [] {
  using enum Application;
  using enum SignatureSender;
  return std::to_array<ProtocolSignature>({
      {"\x16\3", kTls, kEither},
      {"\x16\3???\1\0"sv, kTls, kClient, true},
      {"\x16\3???\2\0"sv, kTls, kServer, true},
      {"HTTP/", kHttp, kServer, true},
      make_method_signature("GET "),
      make_method_signature("POST "),
      make_method_signature("HEAD "),
      make_method_signature("PUT "),
      make_method_signature("PATCH "),
      make_method_signature("DELETE "),
      make_method_signature("CONNECT "),
      {"OPTIONS sip:", kFailed, kClient, true},
      {"OPTIONS rtsp:", kFailed, kClient, true},
      make_method_signature("OPTIONS "),
      {kHttp2Preface, kHttp2, kClient, true},
      {"\0\0?\4\0\0\0\0\0"sv, kHttp2, kServer},
      {"SSH-", kSsh, kEither},
      {"\0???\xffSMB"sv, kSmb, kEither, true},
      {"\0???\xfeSMB"sv, kSmb, kEither, true},
      {"\0???\xfdSMB"sv, kSmb, kEither, true},
      {"\5\0??\x10\0\0\0"sv, kDcerpc, kEither},
      {"\0???\1?\0\1\0\0\0\0\0"sv, kDns},  // A recursive query with one question.
      {"\x80???????\0\0\0\0\0\0\0\2\0\1\x86\xa3"sv, kNfs},
      {"\x80???????\0\0\0\1\0\0\0\0"sv, kNfs, kServer, false, 2049},
      {"\x80?\1\0\2"sv, kTls},  // A hello in the format of SSL 2.
      {"\x80?\1\3", kTls},
      {"EHLO", kSmtp},
      {"HELO", kSmtp},
      {"220", kSmtp, kServer, false, 25},
      {"220", kSmtp, kServer, false, 587},
      {"220", kFtp, kServer, false, 21},
      {"220 (", kFtp, kServer},
      {"USER ", kFailed, kClient, false, 110},  // POP3.
      {"USER ", kFtp},
      {"PASS ", kFtp},
      {"PORT ", kFtp},
      {"FEAT", kFtp},
      {"AUTH TLS", kFtp},
  });
}();

// By the first byte of a stream: a bit for each signature that starts with it.
constexpr auto kSignatureMasks = [] {
  std::array<std::uint64_t, 256> masks{};
  for (std::size_t index = 0; index < kProtocolSignatures.size(); ++index) {
    const char first = kProtocolSignatures[index].prefix[0];
    for (const unsigned char byte : {first, to_lower(first)})
      masks[byte] |= std::uint64_t{1} << index;
  }
  return masks;
}();

// Returns `application` if `bytes` start with `prefix`, which is as in ProtocolSignature, and
// kUnknown if they still may.
std::optional<Application> match_protocol_prefix(std::string_view bytes, std::string_view prefix,
                                                 Application application) {
  const auto [prefix_end, bytes_end] =
      std::ranges::mismatch(prefix, bytes, [](char expected, char actual) {
        return expected == '?' || expected == to_upper(actual) || expected == actual;
      });
  if (prefix_end == prefix.end()) return application;
  return bytes_end == bytes.end() ? std::optional(Application::kUnknown) : std::nullopt;
}

// An unknown method is a token that a target follows. Some servers accept white space before it, or
// a request line that has no method.
Application detect_extension_method(std::string_view bytes) {
  constexpr std::size_t kMaxTargetOffset = 64;
  const std::size_t size = bytes.size();
  take_bytes(bytes, bytes.find_first_not_of(" \t"));
  const std::string_view method =
      take_bytes(bytes, std::ranges::find_if_not(bytes, is_visible_ascii) - bytes.begin());
  take_bytes(bytes, bytes.find_first_not_of(" \t"));
  if ((method.empty() && !bytes.empty()) || size - bytes.size() > kMaxTargetOffset) {
    return Application::kFailed;
  }
  // HttpParser returns the start of the HTTP/2 preface to the detection, so that must not fit.
  for (const std::string_view target : {"/", "HTTP://", "HTTPS://", "* HTTP/1", "HTTP/"}) {
    if (const auto result = match_protocol_prefix(bytes, target, Application::kHttp))
      return *result;
  }
  return Application::kFailed;
}

}  // namespace

Application detect_application(const StreamStart& start) {
  const auto other_sender =
      start.is_to_server ? SignatureSender::kServer : SignatureSender::kClient;
  if (start.bytes.empty()) return Application::kUnknown;
  for (std::uint64_t mask = kSignatureMasks[static_cast<unsigned char>(start.bytes[0])]; mask != 0;
       mask &= mask - 1) {
    const ProtocolSignature& signature = kProtocolSignatures[std::countr_zero(mask)];
    if (signature.sender == other_sender || (start.is_midway && !signature.applies_midway) ||
        (signature.server_port != 0 && signature.server_port != start.server_port)) {
      continue;
    }
    if (const auto result =
            match_protocol_prefix(start.bytes, signature.prefix, signature.application)) {
      // The servers of these protocols speak first, so before that the command may be a method.
      const bool may_be_method = (*result == Application::kFtp || *result == Application::kSmtp) &&
                                 start.is_to_server && start.accepts_any_method &&
                                 !start.has_greeting;
      const Application other =
          may_be_method ? detect_extension_method(start.bytes) : Application::kFailed;
      return other == Application::kFailed ? *result : other;
    }
  }
  return start.is_to_server && start.accepts_any_method ? detect_extension_method(start.bytes)
                                                        : Application::kFailed;
}

}  // namespace chainkeeper::ids
