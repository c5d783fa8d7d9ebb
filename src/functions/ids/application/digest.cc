#include "digest.h"

#include <array>
#include <memory>
#include <new>

#include <openssl/evp.h>

namespace chainkeeper::ids {
namespace {

void append_digest_text(const EVP_MD* algorithm, std::string_view bytes, bool has_colons,
                        std::string& text) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  // EVP_Digest would create one for each call.
  thread_local const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(),
                                                                                EVP_MD_CTX_free);
  require_openssl_success(context && EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1 &&
                          EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1 &&
                          EVP_DigestFinal_ex(context.get(), digest.data(), &size) == 1);
  // fmt takes half as long as the hash itself.
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<char, 3 * digest.size()> digits;
  char* end = digits.data();
  for (unsigned index = 0; index < size; ++index) {
    if (index > 0 && has_colons) *end++ = ':';
    *end++ = kDigits[digest[index] / 16];
    *end++ = kDigits[digest[index] % 16];
  }
  text.append(digits.data(), end - digits.data());
}

}  // namespace

void append_digest(const char* algorithm, std::string_view bytes, std::string& output) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  std::size_t size = 0;
  require_openssl_success(EVP_Q_digest(nullptr, algorithm, nullptr, bytes.data(), bytes.size(),
                                       digest.data(), &size) == 1);
  output.append(digest.begin(), digest.begin() + size);
}

void append_md5_text(std::string_view bytes, std::string& text) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "MD5", nullptr);
  append_digest_text(algorithm, bytes, /*has_colons=*/false, text);
}

void append_sha1_fingerprint(std::string_view bytes, std::string& text) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA1", nullptr);
  append_digest_text(algorithm, bytes, /*has_colons=*/true, text);
}

void require_openssl_success(bool is_successful) {
  if (!is_successful) throw std::bad_alloc();
}

}  // namespace chainkeeper::ids
