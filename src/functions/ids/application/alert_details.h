// The application fields of an alert, as a byte string that rows and operations can hold. Any
// prefix of it is valid too.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "chainkeeper/table.h"

namespace chainkeeper::ids {

// Rows store these values, so new ones are appended. A zero byte ends a list of details.
enum class Detail : std::uint8_t {
  kHttpMethod = 1,
  kHttpHost,
  kHttpUrl,
  kHttpUserAgent,
  kHttpReferer,
  kHttpProtocol,
  kHttpStatus,
  kHttpContentType,
  kDnsName,
  kTlsServerName,
  kTlsSubject,
  kTlsIssuer,
  kTlsSerial,
  kTlsFingerprint,
  kTlsNotBefore,
  kTlsNotAfter,
  kTlsJa3,
  kTlsJa3s,
  kQuicServerName,
  kQuicJa3,
  kSshClientSoftware,
  kSshServerSoftware,
  kFileName,
  kHttpUrlHash,  // Replaces the host and the URL in a long RequestList. It has no EVE field.
  kHttpPath,  // The uncut target without its query. It is first in its list, and has no EVE field.
  kIdentity,  // The bytes of a StoredIdentity. No row has it, so it is never cut.
};

// Appends the first 1,024 bytes of `value`, unless it is empty.
void add_detail(std::string& details, Detail detail, std::string_view value);

// Returns `details` after a kHttpPath with the first 65,535 bytes of `path`.
std::string prepend_path_detail(std::string_view path, std::string_view details);

// Removes a leading kHttpPath from `details`, and returns it with its header.
std::string_view take_path_detail(std::string_view& details);

// Returns no bytes if `details` lacks `detail`.
std::string_view find_detail(std::string_view details, Detail detail);

// Sets the EVE fields of `details` in `event`. Bytes other than printable ASCII become "\xNN".
void describe_details(std::string_view details, Json& event);

}  // namespace chainkeeper::ids
