#include "quic_parser.h"

#include <algorithm>
#include <array>
#include <ranges>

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

constexpr std::size_t kMaxQuicIdBytes = 20;
constexpr char kVersion2Flag = 1;
constexpr char kCopyFlag = 2;

// A key is a connection ID. With any flag, padding and a byte of flags make it longer than an ID.
std::string make_entry_key(std::string_view connection_id, std::string_view version, bool is_copy) {
  const int flags = (version.front() != 0 ? kVersion2Flag : 0) | (is_copy ? kCopyFlag : 0);
  std::string key(connection_id);
  if (flags != 0) key.append(kMaxQuicIdBytes, '\0').push_back(static_cast<char>(flags));
  return key;
}

InitialDecryptor& get_initial_decryptor() {
  thread_local InitialDecryptor decryptor;
  return decryptor;
}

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
         reader.read_vector(1).size() <= kMaxQuicIdBytes &&
         reader.read_vector(1).size() <= kMaxQuicIdBytes;
}

}  // namespace

bool QuicParser::Entry::is_copy() const {
  return key.size() > kMaxQuicIdBytes && (key.back() & kCopyFlag) != 0;
}

std::string_view QuicParser::Entry::get_connection_id() const {
  return key.size() > kMaxQuicIdBytes ? key.substr(0, key.size() - kMaxQuicIdBytes - 1) : key;
}

void QuicParser::inspect_datagram(Inspection& inspection, std::string_view datagram) {
  const auto version = read_hello_version(datagram);
  if (!version) return;
  auto packet = read_initial_packet(datagram);
  Application& application = inspection.flow.application;
  if (packet ||
      (application == Application::kUnknown && starts_other_quic_version(inspection, datagram))) {
    application = Application::kQuic;
  }
  if (packet && !inspection.is_to_server()) release_copies(inspection, *packet);
  if (application == Application::kQuic && !inspection.is_to_server() && is_retry_packet(datagram))
    release_retried_hello(inspection, datagram);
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
  if (!load_entries(inspection)) return;
  const std::optional<std::string_view> frames = decrypt_packet(packet);
  if (!frames) {
    if (!inspection.flow.is_answered()) counters_.record_malformed_message();
    return;
  }
  const std::string key = make_entry_key(connection_id_, packet.version, /*is_copy=*/false);
  const std::string copy_key = make_entry_key(connection_id_, packet.version, /*is_copy=*/true);
  crypto_frames_ = take_frames(key);
  const bool has_earlier_frames = !crypto_frames_.empty();
  if (!add_crypto_frames(*frames)) counters_.record_malformed_message();
  std::string_view copies = take_frames(copy_key);
  const bool keeps_first_bytes = settings_.has_drop_rules || settings_.normalizes(inspection);
  const bool fits_copies =
      copies.empty() || join_crypto_frames(all_frames_.assign(copies).append(crypto_frames_));
  if (!fits_copies || !join_crypto_frames(crypto_frames_)) {
    inspection.has_overlap_conflict = true;
    if (keeps_first_bytes) return inspection.drop_packet(DropReason::kStreamOverlap);
    join_crypto_frames(crypto_frames_);
  }
  const TlsHandshake::Layout layout = handshake_.parse_messages(hello_bytes_, /*is_client=*/true);
  if (layout.is_malformed) counters_.record_malformed_message();
  if (!frames_.empty()) match_version(packet.bytes, packet.version);
  if (layout.hello_end != 0) {
    inspection.completes_quic_hello = true;
    handshake_.set_progress(kHelloProgress);
    transactions_.match_transaction(handshake_, {}, kHelloProgress, kHelloProgress);
  }
  const bool has_ended = layout.hello_end != 0 || layout.has_ended;
  if (has_ended && has_earlier_frames && copies.empty() && keeps_first_bytes &&
      !settings_.has_previous_state_version) {
    copies = crypto_frames_;
  }
  if (!copies.empty()) entries_.push_back({copy_key, copies});
  if (!has_ended && !frames_.empty()) entries_.push_back({key, crypto_frames_});
  store_entries(inspection);
}

// Only the keys tell to which connection a server's packet belongs.
void QuicParser::release_copies(Inspection& inspection, const InitialPacket& packet) {
  if (!inspection.get_owner(Direction::kOutbound).has_blob(BlobKind::kParserState) ||
      !load_entries(inspection)) {
    return;
  }
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (!entry.is_copy() || !matcher_.charge_steps(kStepsPerQuicDecryption)) continue;
    const std::string_view id = entry.get_connection_id();
    const auto frames = get_initial_decryptor().decrypt_packet(packet, id, /*is_from_server=*/true);
    if (!frames) continue;
    crypto_frames_.clear();
    add_crypto_frames(*frames);
    if (crypto_frames_.empty()) return;
    std::erase_if(entries_, [&](const Entry& other) { return other.get_connection_id() == id; });
    return store_entries(inspection);
  }
}

// The client repeats its hello with another connection ID, so no server's hello has these keys.
void QuicParser::release_retried_hello(Inspection& inspection, std::string_view retry) {
  if (!inspection.get_owner(Direction::kOutbound).has_blob(BlobKind::kParserState) ||
      !load_entries(inspection)) {
    return;
  }
  const auto erased_count = std::erase_if(entries_, [&](const Entry& entry) {
    return matcher_.charge_steps(kStepsPerQuicDecryption) &&
           get_initial_decryptor().verify_retry_tag(retry, entry.get_connection_id());
  });
  if (erased_count != 0) store_entries(inspection);
}

// Returns false if the sender has no steps.
bool QuicParser::load_entries(const Inspection& inspection) {
  buffers_.load(inspection.get_owner(Direction::kOutbound), BlobKind::kParserState, loaded_state_);
  entries_.clear();
  for (FieldReader reader({loaded_state_.data(), loaded_state_.size()}); reader.has_bytes();)
    entries_.push_back({reader.read_vector(1), reader.read_vector(3)});
  return matcher_.charge_steps(std::ssize(loaded_state_) / kQuicStateBytesPerStep);
}

void QuicParser::store_entries(Inspection& inspection) {
  state_.clear();
  std::array<std::size_t, 2> byte_counts{};  // By is_copy.
  for (const Entry& entry : entries_) {
    const std::size_t old_size = state_.size();
    append_vector(state_, 1, entry.key);
    append_vector(state_, 3, entry.frames);
    byte_counts[entry.is_copy() ? 1 : 0] += state_.size() - old_size;
  }
  if (byte_counts[0] > kMaxQuicHelloBytes || byte_counts[1] > 2 * kMaxQuicHelloBytes) {
    counters_.record_message_limit(inspection);
    state_.clear();
  }
  if (!buffers_.store(inspection.get_owner(Direction::kOutbound), BlobKind::kParserState, state_))
    inspection.record_limit(&Counters::buffer_limit_hits);
}

// Removes the entry, if there is one.
std::string_view QuicParser::take_frames(std::string_view key) {
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) return {};
  const std::string_view frames = entry->frames;
  entries_.erase(entry);
  return frames;
}

// Sets connection_id_. After the server's answer, a client's packets carry another ID than that of
// their keys.
std::optional<std::string_view> QuicParser::decrypt_packet(const InitialPacket& packet) {
  const auto decrypt_with = [&](std::string_view id) {
    connection_id_ = id;
    return matcher_.charge_steps(kStepsPerQuicDecryption)
               ? get_initial_decryptor().decrypt_packet(packet, id)
               : std::nullopt;
  };
  if (const auto frames = decrypt_with(packet.connection_id)) return frames;
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (entry.get_connection_id() == packet.connection_id) continue;
    if (const auto frames = decrypt_with(entry.get_connection_id())) return frames;
  }
  return std::nullopt;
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
// Returns false if they differ there.
bool QuicParser::join_crypto_frames(std::string_view frames) {
  FieldReader reader(frames);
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
  const bool is_consistent = std::ranges::all_of(frames_, [&](const Window& frame) {
    return std::string_view(hello_bytes_).substr(frame.begin).starts_with(frame.bytes);
  });
  hello_bytes_.resize(is_received_.find('\0'));
  return is_consistent;
}

}  // namespace chainkeeper::ids
