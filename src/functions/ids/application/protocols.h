// The application protocols that the detector recognizes.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace chainkeeper::ids {

// Flow rows store these values, so new ones are appended.
enum class Application : std::uint8_t {
  kUnknown,
  kTls,
  kDns,
  kHttp,
  kHttp2,
  kQuic,
  kSsh,
  kSmtp,
  kFtp,
  kSmb,
  kDcerpc,
  kNfs,
  kFailed,  // The first bytes of a stream belong to none of the others.
};

// The values of the EVE field `app_proto`, by Application.
inline constexpr std::array<std::string_view, 13> kApplicationNames{
    "",     "tls", "dns", "http",   "http2", "quic",  "ssh",
    "smtp", "ftp", "smb", "dcerpc", "nfs",   "failed"};

// One bit for each Application.
using ApplicationSet = std::uint16_t;

inline constexpr ApplicationSet kAllApplications = 0xffff;

template <typename... Applications>
constexpr ApplicationSet make_application_set(Applications... applications) {
  return ((1U << static_cast<unsigned>(applications)) | ...);
}

constexpr bool has_application(ApplicationSet set, Application application) {
  return (set & make_application_set(application)) != 0;
}

inline constexpr ApplicationSet kHttpVersions =
    make_application_set(Application::kHttp, Application::kHttp2);

}  // namespace chainkeeper::ids
