// The hashes and hexadecimal forms that identify TLS clients and certificates.
#pragma once

#include <string>
#include <string_view>

namespace chainkeeper::ids {

// Appends the raw hash. `algorithm` is a name of OpenSSL's, such as "SHA256".
void append_digest(const char* algorithm, std::string_view bytes, std::string& output);

// As "d41d8c...".
void append_md5_text(std::string_view bytes, std::string& text);

// As "da:39:a3:...".
void append_sha1_fingerprint(std::string_view bytes, std::string& text);

// OpenSSL fails on valid arguments only for lack of memory, which must not change a result.
void require_openssl_success(bool is_successful);

}  // namespace chainkeeper::ids
