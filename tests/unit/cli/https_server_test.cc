#include "management/https_server.h"

#include <csignal>
#include <future>
#include <semaphore>
#include <thread>

#include <gtest/gtest.h>
#include <httplib.h>

#include "launcher/interrupt.h"
#include "launcher/local_etcd.h"
#include "launcher/self_signed_certificate.h"
#include "net/atomic_file.h"

namespace chainkeeper {
namespace {

TEST(HttpsServerTest, BlockedHandlersDelayNoOtherRequest) {
  constexpr int kRequestCount = 150;
  std::signal(SIGPIPE, SIG_IGN);
  const TemporaryDirectory directory;
  const PemCertificate pem = generate_self_signed_certificate("127.0.0.1");
  write_file_atomically(directory.get_path() / "certificate", pem.certificate);
  write_file_atomically(directory.get_path() / "key", pem.private_key);
  std::counting_semaphore<> started_handlers(0);
  std::promise<void> release;
  const std::shared_future<void> is_released = release.get_future();
  const auto admit_request = [&](const HttpsRequest&) {
    started_handlers.release();
    is_released.wait();
    return HttpsResponse{};
  };
  HttpsServer server({kAnyLoopbackPort, directory.get_path() / "certificate",
                      directory.get_path() / "key", admit_request, [](unsigned) {}});
  server.start_accepting();

  std::vector<std::jthread> clients;
  int started_count = 0;
  for (; started_count < kRequestCount; ++started_count) {
    clients.emplace_back([&] {
      httplib::SSLClient client("127.0.0.1", server.get_address().port);
      client.enable_server_certificate_verification(false);
      client.set_read_timeout(600s);
      client.Get("/");
    });
    if (!started_handlers.try_acquire_for(60s)) break;
  }
  release.set_value();
  EXPECT_EQ(started_count, kRequestCount);
}

}  // namespace
}  // namespace chainkeeper
