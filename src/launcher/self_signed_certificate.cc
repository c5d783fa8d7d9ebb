#include "launcher/self_signed_certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>

namespace chainkeeper {
namespace {

void check_openssl_call(bool has_succeeded) {
  if (has_succeeded) return;
  throw std::runtime_error(std::string("cannot generate a certificate: ") +
                           ERR_error_string(ERR_get_error(), nullptr));
}

template <typename Object>
auto take_ownership(Object* object, void (*free_object)(Object*)) {
  check_openssl_call(object != nullptr);
  return std::unique_ptr<Object, void (*)(Object*)>(object, free_object);
}

std::string read_pending_text(BIO* buffer) {
  std::string text(BIO_ctrl_pending(buffer), '\0');
  BIO_read(buffer, text.data(), static_cast<int>(text.size()));
  return text;
}

}  // namespace

PemCertificate generate_self_signed_certificate(const std::string& ip_address) {
  const auto key =
      take_ownership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const auto extension = take_ownership(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, ("IP:" + ip_address).c_str()),
      X509_EXTENSION_free);
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_vfree);
  const auto owner = take_ownership(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_NAME* name = X509_get_subject_name(certificate);
  const auto* organization = reinterpret_cast<const unsigned char*>("chainkeeper");
  check_openssl_call(
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
      ASN1_TIME_set_string(X509_getm_notBefore(certificate), "700101000000Z") == 1 &&
      // RFC 5280, section 4.1.2.5: no expiration date.
      ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, organization, -1, -1, 0) == 1 &&
      X509_set_issuer_name(certificate, name) == 1 &&
      X509_add_ext(certificate, extension.get(), -1) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      X509_sign(certificate, key.get(), EVP_sha256()) > 0);
  PemCertificate pem;
  check_openssl_call(PEM_write_bio_X509(output.get(), certificate) == 1);
  pem.certificate = read_pending_text(output.get());
  check_openssl_call(PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr,
                                              nullptr) == 1);
  pem.private_key = read_pending_text(output.get());
  return pem;
}

}  // namespace chainkeeper
