#include "application_inspector.h"

#include <array>
#include <string>
#include <utility>

#include "dns_parser.h"
#include "file_transfer_parser.h"
#include "http2_parser.h"
#include "http_parser.h"
#include "nfs_data.h"
#include "protocol_detection.h"
#include "protocol_text.h"
#include "quic_parser.h"
#include "range_inspector.h"
#include "smtp_parser.h"
#include "ssh_parser.h"
#include "tls_parser.h"

namespace chainkeeper::ids {
namespace {

// ParserState::phase of Parser::kDetection, for StreamStart::is_midway.
constexpr std::uint8_t kMidwayDetection = 1;
// Likewise: the saved bytes are a greeting, and only the client's command can tell its protocol.
constexpr std::uint8_t kGreetingDetection = 2;

constexpr Position kMaxGreetingBytes = 64 << 10;
constexpr std::int64_t kStepsPerParserCall = 2;

StreamStart make_stream_start(const Packet& packet, bool is_to_server, std::string_view bytes,
                              bool is_midway) {
  return {bytes, is_to_server,
          is_to_server ? packet.get_destination_port() : packet.get_source_port(), is_midway};
}

// RFC 5321 section 4.2 and RFC 959 section 5.4. Any text may also precede an SSH banner.
bool may_be_smtp_or_ftp_greeting(std::string_view bytes) {
  constexpr std::size_t kMaxSavedBytes = 4 << 10;
  return bytes.starts_with("220") && bytes.size() <= kMaxSavedBytes &&
         bytes.find("\nSSH-") == std::string_view::npos;
}

// After STARTTLS any plaintext protocol may turn into TLS. No other protocol replaces a known one.
bool can_follow_midway(Application previous, Application next) {
  return next == previous || previous == Application::kUnknown ||
         previous == Application::kFailed ||
         (next == Application::kTls && previous != Application::kSsh) ||
         (next == Application::kHttp2 && previous == Application::kHttp);
}

Parser get_parser_for(Application application) {
  switch (application) {
    case Application::kDns:
      return Parser::kDns;
    case Application::kTls:
      return Parser::kTls;
    case Application::kHttp:
      return Parser::kHttp;
    case Application::kHttp2:
      return Parser::kHttp2;
    case Application::kSsh:
      return Parser::kSsh;
    case Application::kSmtp:
      return Parser::kSmtp;
    case Application::kSmb:
      return Parser::kSmb;
    case Application::kNfs:
      return Parser::kNfs;
    default:
      return Parser::kNone;
  }
}

}  // namespace

struct ApplicationInspector::Parsers {
  Parsers(TableSetup& setup, const Settings& settings, const RuleSet& rules, QuotaTable& quotas,
          BufferStore& buffers, FlowTable& flows, Matcher& matcher)
      : matcher(matcher),
        counters(setup),
        transactions(rules, matcher),
        stream(buffers, matcher, counters),
        http_inspector(settings, rules, matcher, transactions, stream),
        dns(matcher, transactions, counters),
        quic(settings, buffers, matcher, transactions, counters),
        smtp(settings, stream, transactions),
        smb(Application::kSmb, settings, matcher, stream, transactions),
        nfs(Application::kNfs, settings, matcher, stream, transactions),
        ranges(setup, settings, rules, quotas, buffers, flows, matcher, counters) {
    http_inspector.set_range_handler(ranges);
  }

  StreamParser* find_stream_parser() {
    const std::array<StreamParser*, 10> by_parser{nullptr, nullptr, nullptr, &tls, &http,
                                                  &http2,  &ssh,    &smtp,   &smb, &nfs};
    return by_parser.at(static_cast<std::size_t>(stream.get_parser()));
  }

  bool has_rules(Application application) const {
    // The framing of an HTTP response depends on its request.
    return transactions.get_rules(application).last_progress ||
           (has_application(kHttpVersions, application) &&
            (transactions.get_rules(application, /*is_to_server=*/false).last_progress ||
             !stream.requests.empty()));
  }

  Matcher& matcher;
  ProtocolCounters counters;
  TransactionMatcher transactions;
  ParserStream stream;
  HttpInspector http_inspector;
  DnsParser dns;
  QuicParser quic;
  SmtpParser smtp;
  FileTransferParser smb;
  FileTransferParser nfs;
  TlsParser tls{stream, transactions};
  SshParser ssh{stream, transactions};
  HttpParser http{stream, http_inspector};
  Http2Parser http2{stream, http_inspector};
  RangeInspector ranges;
  std::string joined_bytes;  // The bytes that detection has saved, and the new ones.
};

ApplicationInspector::ApplicationInspector(TableSetup& setup, const Settings& settings,
                                           const RuleSet& rules, QuotaTable& quotas,
                                           BufferStore& buffers, FlowTable& flows, Matcher& matcher)
    : parsers_(std::make_unique<Parsers>(setup, settings, rules, quotas, buffers, flows, matcher)) {
}

ApplicationInspector::~ApplicationInspector() = default;

void ApplicationInspector::release_subscriber(const HostRange& hosts) {
  parsers_->ranges.release_subscriber(hosts);
}

void ApplicationInspector::inspect_datagram(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (packet.protocol != kUdp) return;
  if (packet.get_destination_port() == kDnsPort) {
    parsers_->dns.inspect_message(get_text(packet.payload), {});
  }
  Application& application = inspection.flow.application;
  const Application previous_application = application;
  parsers_->quic.inspect_datagram(inspection, get_text(packet.payload));
  if (application == Application::kUnknown && !inspection.is_dns() &&
      is_nfs_call(get_text(packet.payload))) {
    application = Application::kNfs;
  }
  if (application != previous_application) inspection.get_stream().has_new_protocol = true;
  if (application == Application::kNfs) parsers_->nfs.inspect_datagram(get_text(packet.payload));
}

void ApplicationInspector::parse_stream(Inspection& inspection, std::string_view bytes) {
  const Packet& packet = inspection.packet;
  const Stream& row = inspection.get_stream();
  // The start of a TLS record is also a valid length of a DNS message, so on the DNS port both
  // parsers run.
  const bool is_dns =
      (packet.get_destination_port() == kDnsPort ||
       (inspection.flow.application == Application::kDns && inspection.is_to_server())) &&
      parsers_->transactions.get_rules(Application::kDns).last_progress;
  if (row.is_unparsed && !(is_dns && starts_with_dns_query(bytes)) &&
      detect_application(make_stream_start(packet, inspection.is_to_server(), bytes,
                                           /*is_midway=*/true)) == Application::kFailed) {
    return;
  }
  ParserStream& stream = parsers_->stream;
  stream.load_state(inspection, packet.direction, bytes.size());
  if (row.is_unparsed) {
    stream.start_parser(Parser::kDetection);
    stream.state.phase = kMidwayDetection;
  } else if (static_cast<Parser>(row.parser) == Parser::kNone) {
    restore_saved_bytes(bytes);
  }
  if (is_dns) {
    parsers_->dns.inspect_stream(stream, bytes);
  } else {
    stream.stop_dns_parser();  // A reload may have removed the last DNS rule.
  }
  run_parsers(bytes);
  if (is_dns && stream.get_parser() == Parser::kNone) stream.start_parser(Parser::kDns);
  stream.store_state();
}

// RFC 8446 section 4.1.4 and appendix D.4: after a HelloRetryRequest, a client sends another hello,
// which may follow a ChangeCipherSpec.
void ApplicationInspector::parse_repeated_hello(Inspection& inspection, std::string_view bytes) {
  constexpr std::string_view kChangeCipherSpec("\x14\3\3\0\1\1", 6);
  const std::size_t size = bytes.size();
  if (bytes.starts_with(kChangeCipherSpec)) bytes.remove_prefix(kChangeCipherSpec.size());
  if (!bytes.starts_with(kTlsHandshakeRecord) || !parsers_->has_rules(Application::kTls) ||
      detect_application({.bytes = bytes, .is_to_server = true, .is_midway = true}) !=
          Application::kTls) {
    return;
  }
  parsers_->stream.load_state(inspection, inspection.packet.direction, size);
  parsers_->tls.start_repeated_hello();
  run_parsers(bytes);
  parsers_->stream.store_state();
}

void ApplicationInspector::run_parsers(std::string_view bytes) {
  ParserStream& stream = parsers_->stream;
  while (!bytes.empty() && !stream.has_failed()) {
    if (StreamParser* const parser = parsers_->find_stream_parser()) {
      if (stream.charge_steps(kStepsPerParserCall)) parser->parse_bytes(bytes);
    } else if (stream.get_parser() == Parser::kDetection) {
      detect_protocol(bytes);
    } else {
      return;
    }
  }
}

// Moves the saved bytes to the start of `bytes`.
void ApplicationInspector::restore_saved_bytes(std::string_view& bytes) {
  std::string& saved_bytes = parsers_->stream.saved_bytes;
  if (saved_bytes.empty()) return;
  parsers_->joined_bytes = saved_bytes.append(bytes);
  bytes = parsers_->joined_bytes;
  saved_bytes.clear();
}

// The parsers need one client, so the first message overrules the order of the SYNs. Returns false
// if more bytes must decide: the peer's window can cut that message anywhere.
bool ApplicationInspector::decide_roles(std::string_view bytes) {
  const Inspection& inspection = parsers_->stream.get_inspection();
  const bool has_http_rules =
      parsers_->transactions.get_rules(Application::kHttp, /*is_to_server=*/true).last_progress ||
      parsers_->transactions.get_rules(Application::kHttp, /*is_to_server=*/false).last_progress;
  const auto detect_as = [&](bool is_to_server, bool needs_long_signature) {
    return detect_application({.bytes = bytes,
                               .is_to_server = is_to_server,
                               .server_port = is_to_server
                                                  ? inspection.packet.get_destination_port()
                                                  : inspection.packet.get_source_port(),
                               .is_midway = needs_long_signature,
                               .accepts_any_method = !needs_long_signature && has_http_rules});
  };
  const auto is_detected = [](Application application) {
    return application != Application::kUnknown && application != Application::kFailed;
  };
  const bool is_to_server = inspection.is_to_server();
  // Both roles start with the same record header.
  const bool is_tls = bytes.starts_with(kTlsHandshakeRecord);
  if (is_detected(detect_as(is_to_server, is_tls))) return true;
  const Application reversed = detect_as(!is_to_server, is_tls);
  if (is_detected(reversed))
    inspection.flow.client_direction = reverse_direction(inspection.flow.client_direction);
  return reversed != Application::kUnknown;
}

// Matches `bytes`, which detection has saved, with the rules of the flow's new protocol.
void ApplicationInspector::match_saved_bytes(std::string_view bytes, Application previous) {
  const Position begin = parsers_->stream.get_position(bytes);
  const Position size = parsers_->stream.get_inspection().get_stream().get_next_position() - begin;
  if (size <= 0) return;
  parsers_->matcher.match_undetected_bytes(
      {.bytes = bytes.substr(0, size), .begin = begin, .origin = kOrigin, .is_open = true},
      previous);
}

void ApplicationInspector::match_greeting(Inspection& inspection) {
  ParserStream& stream = parsers_->stream;
  stream.load_state(inspection, inspection.packet.direction);
  if (stream.state.phase != kGreetingDetection) return;
  match_saved_bytes(stream.saved_bytes, Application::kUnknown);
  stream.start_parser(Parser::kNone);
  stream.store_state();
}

void ApplicationInspector::detect_protocol(std::string_view& bytes) {
  ParserStream& stream = parsers_->stream;
  Inspection& inspection = stream.get_inspection();
  restore_saved_bytes(bytes);
  // HTTP servers ignore empty lines before a request.
  take_bytes(bytes, bytes.find_first_not_of("\r\n"));
  const bool is_midway = stream.state.phase == kMidwayDetection;
  if (inspection.flow.has_ambiguous_roles && !inspection.flow.has_detected_application())
      [[unlikely]] {
    inspection.get_stream().has_undecided_role = !is_midway && !decide_roles(bytes);
    if (inspection.get_stream().has_undecided_role) {
      stream.saved_bytes = take_bytes(bytes, bytes.size());
      return;
    }
  }
  StreamStart start = make_stream_start(inspection.packet, stream.is_to_server(), bytes, is_midway);
  start.accepts_any_method = !is_midway && parsers_->has_rules(Application::kHttp);
  start.has_greeting =
      inspection.flow.get_stream(reverse_direction(inspection.flow.client_direction))
          .get_next_position() > kOrigin;
  Application detected = detect_application(start);
  Application& application = inspection.flow.application;
  const bool has_saved_greeting = stream.state.phase == kGreetingDetection;
  if (detected == Application::kFailed && !is_midway && !stream.is_to_server()) {
    if (application == Application::kUnknown && may_be_smtp_or_ftp_greeting(bytes)) {
      inspection.get_stream().has_new_protocol = true;
      stream.state.phase = kGreetingDetection;
      stream.charge_copied_bytes(std::ssize(bytes));
      stream.saved_bytes = take_bytes(bytes, bytes.size());
      return;
    }
    // HttpParser skips the bytes before a status line.
    if (application == Application::kHttp && !stream.requests.empty()) detected = application;
    if (application == Application::kTls && starts_with_ssl2_record(bytes)) detected = application;
    // RFC 4253 section 4.2: lines of text may precede a server's banner.
    if ((application == Application::kUnknown || application == Application::kSsh) &&
        parsers_->has_rules(Application::kSsh) && bytes.front() >= ' ' &&
        stream.get_position(bytes) < kOrigin + kMaxGreetingBytes) {
      return parsers_->ssh.skip_line();
    }
  }
  if (detected == Application::kUnknown) {
    stream.saved_bytes = take_bytes(bytes, bytes.size());
    return;
  }
  const bool is_accepted =
      detected != Application::kFailed && (!is_midway || can_follow_midway(application, detected));
  if (is_accepted && detected == Application::kTls && application != detected) {
    // The peer's next bytes are its handshake, which inspect_stream must not take for ciphertext.
    inspection.flow.get_stream(reverse_direction(inspection.packet.direction)).is_unparsed = false;
  }
  if ((!is_midway && !has_saved_greeting) || (is_accepted && application != detected)) {
    inspection.get_stream().has_new_protocol = true;
  }
  inspection.has_identified_greeting |=
      application == Application::kUnknown && stream.is_to_server() &&
      (detected == Application::kSmtp || detected == Application::kFtp);
  // A server's greeting seldom identifies its protocol, so only the client's stream can fail.
  if (is_accepted || (application == Application::kUnknown && stream.is_to_server())) {
    const Application previous = std::exchange(application, detected);
    if (previous != detected) match_saved_bytes(bytes, previous);
  }
  // The response to CONNECT starts another protocol, which may have rules.
  const bool has_rules =
      is_accepted && (parsers_->has_rules(detected) || starts_ignoring_case(bytes, "CONNECT "));
  stream.start_parser(has_rules ? get_parser_for(detected) : Parser::kNone);
  if (stream.get_parser() == Parser::kDns && start.server_port != kDnsPort) {
    parsers_->dns.inspect_stream(stream, bytes);
  }
}

void ApplicationInspector::close_stream(Inspection& inspection) {
  stop_parsers(inspection, /*is_closed=*/true);
}

void ApplicationInspector::interrupt_stream(Inspection& inspection) {
  if (!inspection.get_stream().is_unparsed) stop_parsers(inspection, /*is_closed=*/false);
}

void ApplicationInspector::stop_parsers(Inspection& inspection, bool is_closed) {
  ParserStream& stream = parsers_->stream;
  stream.load_state(inspection, inspection.packet.direction);
  StreamParser* const parser = parsers_->find_stream_parser();
  if (is_closed && parser != nullptr) parser->finish_stream();
  stream.start_parser(Parser::kNone);
  stream.stop_dns_parser();
  stream.store_state();
}

bool matches_protocol_signature(const Packet& packet, bool is_to_server, std::string_view bytes) {
  const Application application =
      detect_application(make_stream_start(packet, is_to_server, bytes, /*is_midway=*/true));
  return application != Application::kFailed && application != Application::kUnknown;
}

bool starts_application_message(const Packet& packet, bool is_to_server) {
  return is_dns_flow(packet.flow) || packet.payload[0] == kTlsHandshakeRecord ||
         matches_protocol_signature(packet, is_to_server, get_text(packet.payload));
}

}  // namespace chainkeeper::ids
