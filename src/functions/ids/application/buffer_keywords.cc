#include "buffer_keywords.h"

#include <array>
#include <map>

#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

// Spaces separate the spellings.
struct BufferSpellings {
  BufferChoice choice;
  std::string_view sticky_keywords;
  std::string_view content_modifiers;
  std::string_view pcre_flags;
};

constexpr auto kBufferSpellings = [] {
  using enum Buffer;
  using enum Application;
  constexpr bool kClient = true;
  constexpr bool kServer = false;
  constexpr ApplicationSet kAnyHttp = kHttpVersions;
  constexpr ApplicationSet kOnlyTls = make_application_set(kTls);
  constexpr ApplicationSet kTlsOrQuic = make_application_set(kTls, kQuic);
  return std::to_array<BufferSpellings>({
      {{kDnsQuery, make_application_set(kDns)}, "dns.query dns_query"},
      {{kHttpLine, kAnyHttp, kClient}, "http.request_line http_request_line"},
      {{kHttpLine, kAnyHttp, kServer}, "http.response_line http_response_line"},
      {{kHttpMethod, kAnyHttp, kClient}, "http.method", "http_method", "M"},
      {{kHttpUri, kAnyHttp, kClient}, "http.uri http.uri.normalized", "http_uri", "U"},
      {{kHttpRawUri, kAnyHttp, kClient}, "http.uri.raw", "http_raw_uri", "I"},
      {{kHttpProtocol, kAnyHttp}, "http.protocol http_protocol"},
      {{kHttpStatusCode, kAnyHttp, kServer}, "http.stat_code", "http_stat_code", "S"},
      {{kHttpStatusMessage, kAnyHttp, kServer}, "http.stat_msg", "http_stat_msg", "Y"},
      {{kHttpStart, kAnyHttp}, "http.start http_start"},
      {{kHttpHeaders, kAnyHttp}, "http.header", "http_header", "H"},
      {{kHttpRawHeaders, kAnyHttp}, "http.header.raw", "http_raw_header", "D"},
      {{kHttpHeaderNames, kAnyHttp}, "http.header_names http_header_names"},
      {{kHttpHeader, kAnyHttp, kClient}, "http.request_header"},
      {{kHttpHeader, kAnyHttp, kServer}, "http.response_header"},
      {{kHttpHost, kAnyHttp, kClient}, "http.host", "http_host", "W"},
      {{kHttpRawHost, kAnyHttp, kClient}, "http.host.raw", "http_raw_host", "Z"},
      {{kHttpCookie, kAnyHttp}, "http.cookie", "http_cookie", "C"},
      {{kHttpUserAgent, kAnyHttp, kClient}, "http.user_agent", "http_user_agent", "V"},
      {{kHttpReferer, kAnyHttp, kClient}, "http.referer http_referer"},
      {{kHttpAccept, kAnyHttp, kClient}, "http.accept http_accept"},
      {{kHttpAcceptEncoding, kAnyHttp, kClient}, "http.accept_enc http_accept_enc"},
      {{kHttpAcceptLanguage, kAnyHttp, kClient}, "http.accept_lang http_accept_lang"},
      {{kHttpConnection, kAnyHttp}, "http.connection http_connection"},
      {{kHttpContentType, kAnyHttp}, "http.content_type http_content_type"},
      {{kHttpContentLength, kAnyHttp}, "http.content_len http_content_len"},
      {{kHttpLocation, kAnyHttp, kServer}, "http.location"},
      {{kHttpServer, kAnyHttp, kServer}, "http.server"},
      {{kHttpBody, kAnyHttp, kClient}, "http.request_body", "http_client_body", "P"},
      {{kHttpBody, kAnyHttp, kServer}, "http.response_body", "http_server_body", "Q"},
      {{kFileData, kAnyHttp | make_application_set(kSmtp, kSmb, kNfs)}, "file.data file_data"},
      {{kFileName, kAnyHttp | make_application_set(kSmtp)}, "file.name"},
      {{kFileMagic, kAnyHttp | make_application_set(kSmtp)}, "file.magic"},
      {{kServerName, kOnlyTls, kClient}, "tls.sni tls_sni"},
      {{kServerName, make_application_set(kQuic), kClient}, "quic.sni"},
      {{kQuicVersion, make_application_set(kQuic)}, "quic.version"},
      {{kTlsAlpn, kOnlyTls}, "tls.alpn"},
      {{kJa3String, kTlsOrQuic, kClient}, "ja3.string ja3_string"},
      {{kJa3Hash, kTlsOrQuic, kClient}, "ja3.hash ja3_hash"},
      {{kJa3String, kOnlyTls, kServer}, "ja3s.string"},
      {{kJa3Hash, kOnlyTls, kServer}, "ja3s.hash"},
      {{kCertificates, kOnlyTls}, "tls.certs"},
      {{kCertificateSubject, kOnlyTls}, "tls.cert_subject tls_cert_subject"},
      {{kCertificateIssuer, kOnlyTls}, "tls.cert_issuer tls_cert_issuer"},
      {{kCertificateSerial, kOnlyTls}, "tls.cert_serial tls_cert_serial"},
      {{kCertificateFingerprint, kOnlyTls}, "tls.cert_fingerprint tls_cert_fingerprint"},
      {{kSshProtocol, make_application_set(kSsh)}, "ssh.proto ssh_proto"},
      {{kSshSoftware, make_application_set(kSsh)}, "ssh.software ssh_software"},
  });
}();

template <std::string_view BufferSpellings::*kSpellings>
const BufferChoice* find_buffer_spelling(std::string_view spelling) {
  static const auto choices = [] {
    std::map<std::string_view, const BufferChoice*> result;
    for (const BufferSpellings& entry : kBufferSpellings) {
      for (std::string_view rest = entry.*kSpellings; !rest.empty();) {
        result.emplace(take_word(rest), &entry.choice);
      }
    }
    return result;
  }();
  const auto found = choices.find(spelling);
  return found == choices.end() ? nullptr : found->second;
}

}  // namespace

const BufferChoice* find_sticky_buffer(std::string_view keyword) {
  return find_buffer_spelling<&BufferSpellings::sticky_keywords>(keyword);
}

const BufferChoice* find_content_modifier(std::string_view keyword) {
  return find_buffer_spelling<&BufferSpellings::content_modifiers>(keyword);
}

const BufferChoice* find_pcre_buffer(std::string_view flags) {
  const BufferChoice* choice = nullptr;
  while (choice == nullptr && !flags.empty()) {
    choice = find_buffer_spelling<&BufferSpellings::pcre_flags>(take_bytes(flags, 1));
  }
  return choice;
}

}  // namespace chainkeeper::ids
