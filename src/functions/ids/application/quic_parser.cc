#include "quic_parser.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxQuicHelloBytes = 16 << 10;
constexpr std::int64_t kStepsPerQuicDecryption = 500;
constexpr std::int64_t kQuicStateBytesPerStep = 4;

// RFC 9000 section 12.4 allows these in an Initial packet.
constexpr std::uint64_t kPingFrame = 1;
constexpr std::uint64_t kAckFrame = 2;
constexpr std::uint64_t kAckWithEcnFrame = 3;
constexpr std::uint64_t kCryptoFrame = 6;
constexpr std::uint64_t kCloseFrame = 0x1c;

// RFC 9000 section 19.3.
void skip_ack_frame(FieldReader& reader, bool has_ecn_counts) {
  read_quic_integer(reader);
  read_quic_integer(reader);
  std::uint64_t field_count = 2 * read_quic_integer(reader) + (has_ecn_counts ? 4 : 1);
  for (; field_count > 0 && !reader.is_truncated(); --field_count) read_quic_integer(reader);
}

// Whether a client's `datagram` with a long header starts a connection of a version other than 1 or
// 2. It is padded (RFC 9000 section 14.1), and has a deployed version or the port of HTTP/3.
bool starts_other_quic_version(const Inspection& inspection, std::string_view datagram) {
  using namespace std::string_view_literals;
  constexpr std::size_t kMinFirstDatagramBytes = 1200;
  constexpr std::uint16_t kHttp3Port = 443;
  constexpr std::size_t kMaxIdBytes = 20;
  if (!inspection.is_to_server() || inspection.is_dns() ||
      datagram.size() < kMinFirstDatagramBytes) {
    return false;
  }
  // Google's versions, the IETF's drafts, and Facebook's versions.
  for (const std::string_view prefix :
       {"Q04"sv, "Q05"sv, "T05"sv, "\xff\0\0"sv, "\xfa\xce\xb0"sv}) {
    if (datagram.substr(1).starts_with(prefix)) return true;
  }
  FieldReader reader(datagram.substr(5));
  return inspection.packet.get_destination_port() == kHttp3Port &&
         reader.read_vector(1).size() <= kMaxIdBytes && reader.read_vector(1).size() <= kMaxIdBytes;
}

}  // namespace

void QuicParser::inspect_datagram(Inspection& inspection, std::string_view datagram) {
  const auto version = read_hello_version(datagram);
  if (!version) return;
  auto packet = read_initial_packet(datagram);
  Application& application = inspection.flow.application;
  if (packet ||
      (application == Application::kUnknown && starts_other_quic_version(inspection, datagram))) {
    application = Application::kQuic;
  }
  if (application != Application::kQuic || !transactions_.get_rules(application).last_progress)
    return;
  if (!packet || !inspection.is_to_server()) {
    handshake_.parse_messages({}, inspection.is_to_server());
    return match_version(datagram, *version);
  }
  for (; packet; packet = read_initial_packet(datagram)) {
    inspect_packet(inspection, *packet);
    datagram.remove_prefix(packet->bytes.size());
  }
}

// Matches the rules that need no ClientHello.
void QuicParser::match_version(std::string_view packet, std::string_view version) {
  handshake_.set_payload(packet, version);
  handshake_.set_progress(Progress::kStart);
  transactions_.match_transaction(handshake_, {}, Progress::kStart, Progress::kStart);
}

void QuicParser::inspect_packet(Inspection& inspection, const InitialPacket& packet) {
  const BufferOwner owner = inspection.get_owner(Direction::kOutbound);
  buffers_.load(owner, BlobKind::kParserState, loaded_state_);
  if (!matcher_.charge_steps(kStepsPerQuicDecryption +
                             std::ssize(loaded_state_) / kQuicStateBytesPerStep)) {
    return;
  }
  const std::optional<std::string_view> frames = decrypt_packet(packet);
  // After the server's answer, a client's packets carry another ID than that of their keys.
  if (frames ? !add_crypto_frames(*frames) : !inspection.flow.is_answered()) {
    counters_.record_malformed_message();
  }
  if (!frames) return;
  join_crypto_frames();
  const TlsHandshake::Layout layout = handshake_.parse_messages(hello_bytes_, /*is_client=*/true);
  if (layout.is_malformed) counters_.record_malformed_message();
  if (!frames_.empty()) match_version(packet.bytes, packet.version);
  if (layout.hello_end != 0) {
    handshake_.set_progress(kHelloProgress);
    transactions_.match_transaction(handshake_, {}, kHelloProgress, kHelloProgress);
  }
  if (layout.hello_end == 0 && !layout.has_ended && !frames_.empty()) {
    append_vector(state_, 1, connection_id_);
    append_vector(state_, 3, crypto_frames_);
  }
  if (state_.size() > kMaxQuicHelloBytes) {
    counters_.record_message_limit(inspection);
    state_.clear();
  }
  if (!buffers_.store(owner, BlobKind::kParserState, state_)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
  }
}

// Also selects the packet's connection.
std::optional<std::string_view> QuicParser::decrypt_packet(const InitialPacket& packet) {
  thread_local InitialDecryptor decryptor;
  const std::string_view latest_id = select_connection(packet.connection_id);
  const auto frames = decryptor.decrypt_packet(packet, connection_id_);
  if (frames || latest_id == connection_id_) return frames;
  select_connection(latest_id);
  return decryptor.decrypt_packet(packet, connection_id_);
}

// Divides the blob into crypto_frames_ and state_. Returns the ID of its latest connection, or
// `id`.
std::string_view QuicParser::select_connection(std::string_view id) {
  connection_id_ = id;
  crypto_frames_.clear();
  state_.clear();
  for (FieldReader reader({loaded_state_.data(), loaded_state_.size()}); reader.has_bytes();) {
    std::string_view entry = reader.get_rest();
    id = reader.read_vector(1);
    const std::string_view frames = reader.read_vector(3);
    entry.remove_suffix(reader.get_rest().size());
    id == connection_id_ ? crypto_frames_.assign(frames) : state_.append(entry);
  }
  return id;
}

// Appends to crypto_frames_. Returns false at a malformed frame.
bool QuicParser::add_crypto_frames(std::string_view frames) {
  FieldReader reader(frames);
  while (reader.has_bytes()) {
    // A PADDING frame is one zero byte.
    const std::string_view rest = reader.get_rest();
    reader.read_bytes(std::min(rest.find_first_not_of('\0'), rest.size() - 1));
    const std::uint64_t type = read_quic_integer(reader);
    if (type == kCryptoFrame) {
      const std::uint64_t offset = read_quic_integer(reader);
      const std::string_view data = reader.read_bytes(read_quic_integer(reader));
      if (offset + data.size() > kMaxQuicHelloBytes) return false;
      crypto_frames_ += {static_cast<char>(offset >> 8U), static_cast<char>(offset)};
      append_vector(crypto_frames_, 2, data);
    } else if (type == kAckFrame || type == kAckWithEcnFrame) {
      skip_ack_frame(reader, type == kAckWithEcnFrame);
    } else if (type > kPingFrame) {
      return type == kCloseFrame;
    }
  }
  return !reader.is_truncated();
}

// Sets hello_bytes_ to the bytes before the first gap. Where frames overlap, the first bytes win.
void QuicParser::join_crypto_frames() {
  FieldReader reader(crypto_frames_);
  frames_.clear();
  Position size = 0;
  while (reader.has_bytes()) {
    const auto offset = static_cast<Position>(reader.read_number(2));
    size = std::max(
        size,
        frames_.emplace_back(Window{.bytes = reader.read_vector(2), .begin = offset}).get_end());
  }
  hello_bytes_.resize(size);
  is_received_.assign(size + 1, 0);
  std::ranges::reverse(frames_);
  for (const Window& frame : frames_) {
    std::ranges::copy(frame.bytes, hello_bytes_.begin() + frame.begin);
    std::fill_n(is_received_.begin() + frame.begin, frame.bytes.size(), 1);
  }
  hello_bytes_.resize(is_received_.find('\0'));
}

}  // namespace chainkeeper::ids
