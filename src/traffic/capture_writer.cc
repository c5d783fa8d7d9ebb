#include "traffic/capture_writer.h"

#include <pcap/pcap.h>

#include <ratio>

namespace chainkeeper {
namespace {

constexpr int kSnapLength = 65535;

}  // namespace

CaptureWriter::CaptureWriter(const std::filesystem::path& path, bool has_nanosecond_times)
    : file_(path), has_nanosecond_times_(has_nanosecond_times) {
  const std::unique_ptr<pcap_t, void (*)(pcap_t*)> format(
      pcap_open_dead_with_tstamp_precision(
          DLT_RAW, kSnapLength,
          has_nanosecond_times ? PCAP_TSTAMP_PRECISION_NANO : PCAP_TSTAMP_PRECISION_MICRO),
      pcap_close);
  dumper_ = pcap_dump_fopen(format.get(), file_.get_stream());
}

void CaptureWriter::write_packet(Time time, ByteView packet) {
  const std::int64_t nanoseconds = time.time_since_epoch().count();
  pcap_pkthdr header{};
  header.ts.tv_sec = nanoseconds / std::nano::den;
  header.ts.tv_usec = nanoseconds % std::nano::den / (has_nanosecond_times_ ? 1 : 1000);
  header.caplen = header.len = packet.size();
  pcap_dump(reinterpret_cast<u_char*>(dumper_), &header, packet.data());
}

}  // namespace chainkeeper
