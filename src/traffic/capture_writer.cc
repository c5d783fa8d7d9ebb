#include "traffic/capture_writer.h"

#include <pcap/pcap.h>

#include <system_error>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

constexpr int kSnapLength = 65535;
constexpr std::size_t kBufferBytes = std::size_t{256} << 10U;

}  // namespace

CaptureWriter::CaptureWriter(const std::filesystem::path& path, bool has_nanosecond_times)
    : path_(path),
      has_nanosecond_times_(has_nanosecond_times),
      buffer_(kBufferBytes),
      dumper_(nullptr, pcap_dump_close) {
  const std::unique_ptr<pcap_t, void (*)(pcap_t*)> format(
      pcap_open_dead_with_tstamp_precision(
          DLT_RAW, kSnapLength,
          has_nanosecond_times ? PCAP_TSTAMP_PRECISION_NANO : PCAP_TSTAMP_PRECISION_MICRO),
      pcap_close);
  if (std::FILE* file = std::fopen(path.c_str(), "we")) {
    std::setvbuf(file, buffer_.data(), _IOFBF, buffer_.size());
    dumper_.reset(pcap_dump_fopen(format.get(), file));
  }
  if (!dumper_) {
    throw InputError(fmt::format("{}: cannot create: {}", path.string(),
                                 std::generic_category().message(errno)));
  }
}

void CaptureWriter::write_packet(Time time, ByteView packet) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
  const std::int64_t nanoseconds = time.time_since_epoch().count();
  pcap_pkthdr header{};
  header.ts.tv_sec = nanoseconds / kNanosecondsPerSecond;
  header.ts.tv_usec = nanoseconds % kNanosecondsPerSecond / (has_nanosecond_times_ ? 1 : 1000);
  header.caplen = header.len = packet.size();
  pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, packet.data());
}

void CaptureWriter::flush() {
  if (pcap_dump_flush(dumper_.get()) != 0 || std::ferror(pcap_dump_file(dumper_.get())) != 0) {
    throw std::system_error(errno, std::generic_category(), path_.string() + ": cannot write");
  }
}

}  // namespace chainkeeper
