// The parts of application messages that rules can match.
#pragma once

#include <cstddef>
#include <cstdint>

namespace chainkeeper::ids {

// How much of a message has arrived.
enum class Progress : std::uint8_t { kStart, kHeaders, kBody, kEnd };

// Sorted by the Progress at which a buffer is known.
enum class Buffer : std::uint8_t {
  kPayload,  // The message itself, for the payload keywords that precede every buffer keyword.
  kDnsQuery,
  kServerName,
  kQuicVersion,
  kSshProtocol,
  kSshSoftware,
  kHttpLine,
  kHttpMethod,
  kHttpUri,
  kHttpRawUri,
  kHttpProtocol,
  kHttpStatusCode,
  kHttpStatusMessage,

  kHttpStart,
  kHttpHeaders,
  kHttpRawHeaders,
  kHttpHeaderNames,
  kHttpHeader,  // One value for each header.
  kHttpHost,
  kHttpRawHost,
  kHttpCookie,
  kHttpUserAgent,
  kHttpReferer,
  kHttpAccept,
  kHttpAcceptEncoding,
  kHttpAcceptLanguage,
  kHttpConnection,
  kHttpContentType,
  kHttpContentLength,
  kHttpLocation,
  kHttpServer,
  kHttpEvent,  // The names of the message's anomalies.
  kTlsVersion,
  kTlsAlpn,
  kJa3String,  // JA3S in a server's stream.
  kJa3Hash,

  kHttpBody,
  kFileData,

  kFileName,
  kFileSize,  // In decimal. No value if a limit hides the size.
  kFileMagic,
  kCertificates,
  kCertificateSubject,
  kCertificateIssuer,
  kCertificateSerial,
  kCertificateFingerprint,
  kCertificateNotBefore,  // As "2027-01-08T12:00:00", in UTC.
  kCertificateNotAfter,
};

inline constexpr std::size_t kBufferCount =
    static_cast<std::size_t>(Buffer::kCertificateNotAfter) + 1;

constexpr Progress get_progress(Buffer buffer) {
  if (buffer < Buffer::kHttpStart) return Progress::kStart;
  if (buffer < Buffer::kHttpBody) return Progress::kHeaders;
  return buffer < Buffer::kFileName ? Progress::kBody : Progress::kEnd;
}

}  // namespace chainkeeper::ids
