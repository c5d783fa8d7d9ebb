#include "unit/radius/accounting_cluster.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"
#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "runtime/event.h"
#include "unit/radius/request_encoder.h"

namespace chainkeeper {
namespace {

constexpr int kCreationSeconds = 1'900'000'000;
constexpr int kUnusedAddress = 255;

constexpr const char* kAccountingConfig = R"(
  cluster.partitions = 1
  network.subscriber_prefixes = ["100.64.0.0/24", "fd00::/56"]
  [[function]]
  type = "nat"
  public_prefixes = ["198.18.0.0/32"]
  {}
  [[function]]
  type = "rate_limiter"
  plan = [{{name = "basic"}}, {{name = "premium"}}])";

std::string encode_3gpp_attribute(char type, const std::string& value) {
  return encode_integer(10415) + type + static_cast<char>(value.size() + 2) + value;
}

Attributes make_attributes(const RequestFields& fields) {
  Attributes attributes{{40, encode_integer(static_cast<int>(fields.status))},
                        {44, "id-" + (fields.session_id.empty() ? fields.user : fields.session_id)},
                        {32, "gateway"}};
  if (!fields.user.empty()) attributes.emplace_back(26, encode_3gpp_attribute(1, fields.user));
  if (fields.is_last_bearer) attributes.emplace_back(26, encode_3gpp_attribute(11, "\xff"));
  if (!fields.user_name.empty()) attributes.emplace_back(1, fields.user_name);
  if (fields.address) {
    attributes.emplace_back(
        8, encode_integer(AccountingCluster::get_ipv4_address(*fields.address).to_ipv4()));
  }
  if (fields.host) {
    const IpAddress address = AccountingCluster::get_ipv6_address(*fields.prefix, *fields.host);
    attributes.emplace_back(168, std::string(address.bytes.begin(), address.bytes.end()));
  } else if (fields.prefix) {
    attributes.emplace_back(
        97, std::string("\0\x40\xfd\0\0\0\0\0\0", 9) + static_cast<char>(*fields.prefix));
  }
  if (!fields.plan.empty()) attributes.emplace_back(11, fields.plan);
  if (fields.timestamp)
    attributes.emplace_back(55, encode_integer(kCreationSeconds + *fields.timestamp));
  if (fields.session_time) attributes.emplace_back(46, encode_integer(*fields.session_time));
  if (fields.delay) attributes.emplace_back(41, encode_integer(*fields.delay));
  return attributes;
}

}  // namespace

AccountingCluster::AccountingCluster(const std::string& nat_settings)
    : config_(fmt::format(kAccountingConfig, nat_settings)),
      collected_position_{.time = to_time(0)} {
  harness_.emplace(get_builtin_functions(), config_);
  advance_to(0);
}

Time AccountingCluster::to_time(double seconds) {
  return Time(std::chrono::seconds(kCreationSeconds)) +
         std::chrono::round<std::chrono::microseconds>(std::chrono::duration<double>(seconds));
}

IpAddress AccountingCluster::get_ipv4_address(int address) {
  return IpAddress::from_ipv4(0x64400000 + address);
}

IpAddress AccountingCluster::get_ipv6_address(int prefix, int host) {
  return parse_address(fmt::format("fd00:0:0:{:x}::{:x}", prefix, host)).value();
}

void AccountingCluster::apply_input(const Input& input) {
  inputs_.push_back(input);
  input(*harness_);
  take_events();
}

void AccountingCluster::take_events() {
  for (Json& event : harness_->take_events()) {
    const Time time = parse_time_field(event, "timestamp");
    const std::string type = event["event_type"];
    const std::uint64_t sequence = event["sequence"];
    next_sequence_ = sequence + 1;
    for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) event.erase(key);
    lines_ += format_event(time, type, 0, sequence, event) + '\n';
  }
}

void AccountingCluster::add_store_event(std::string_view type, const Json& fields) {
  lines_ += format_event(harness_->get_time(), type, 0, find_position().next_sequence, fields);
  lines_ += '\n';
}

void AccountingCluster::advance_to(double seconds) {
  apply_input([time = to_time(seconds)](Harness& harness) {
    harness.advance_time(std::max(time - harness.get_time(), Duration::zero()));
  });
}

SessionEffect AccountingCluster::send_request(const RequestFields& fields, double clock_error) {
  const Time arrival_time = harness_->get_time() + (to_time(clock_error) - to_time(0));
  const AccountingRequest request =
      parse_accounting_request(encode_request(make_attributes(fields)), {"secret"}, arrival_time)
          .value();
  const auto effects = std::make_shared<std::vector<SessionEffect>>();
  for (const SessionReport& report : request.reports)
    apply_input([=](Harness& harness) { effects->push_back(harness.report_session(report)); });
  return effects->at(0);
}

void AccountingCluster::release_address(int address) {
  apply_input([=](Harness& harness) { harness.release_subscriber(get_ipv4_address(address)); });
}

PublicEndpoint AccountingCluster::send_packet(int address) {
  const auto result = std::make_shared<HarnessResult>();
  const auto packet =
      build_packet({.source = make_endpoint(to_string(get_ipv4_address(address)), 4000),
                    .destination = make_endpoint("192.0.2.1", 9)});
  apply_input(
      [=](Harness& harness) { *result = harness.send_packet(Direction::kOutbound, packet); });
  if (!result->is_forwarded) throw std::runtime_error("packet dropped: " + result->drop_reason);
  return {IpAddress::from_ipv4(load_big_endian32(&result->bytes.at(12))),
          load_big_endian16(&result->bytes.at(20))};
}

std::string AccountingCluster::find_value(const char* table, int address, const char* pointer) {
  for (const Json& row : harness_->get_state()) {
    if (row["table"] == table && row["key"] == to_string(get_ipv4_address(address)))
      return row["value"].value(Json::json_pointer(pointer), "");
  }
  return "";
}

std::string AccountingCluster::get_owner(int address) {
  return find_value("sessions", address, "/identity/imsi");
}

std::string AccountingCluster::get_plan(int address) {
  return find_value("assigned_plans", address, "/plan");
}

// The record of a release shows the sequence number, which the harness does not.
EventPosition AccountingCluster::find_position() {
  release_address(kUnusedAddress);
  return {collected_position_.generation, static_cast<BatchIndex>(++batch_count_), next_sequence_,
          harness_->get_time()};
}

std::vector<std::filesystem::path> AccountingCluster::collect_events() {
  const EventPosition position = find_position();
  EventArchive archive(directory_.get_path(), layout_, position.time);
  archive.add_events(0, {std::exchange(collected_position_, position), position},
                     std::exchange(lines_, {}), position.time);
  archive.commit_events(position.time);
  return {directory_.get_path()};
}

void AccountingCluster::skip_uncollected_events() {
  collected_position_ = find_position();
  lines_.clear();
}

void AccountingCluster::restore_saved_state(double seconds) {
  restore_backup(seconds);
  layout_.restore_point.is_outdated = false;
}

void AccountingCluster::save_state() {
  collect_events();
  saved_input_count_ = inputs_.size();
  saved_position_ = collected_position_;
}

void AccountingCluster::replay_saved_inputs() {
  harness_.emplace(get_builtin_functions(), config_);
  inputs_.resize(saved_input_count_);
  for (const Input& input : inputs_) input(*harness_);
  harness_->take_events();
  lines_.clear();
}

void AccountingCluster::restore_backup(double seconds) {
  replay_saved_inputs();
  layout_.restored_cluster_id = layout_.cluster_id++;
  layout_.restore_point = {
      to_time(seconds),
      /*is_outdated=*/true,
      {{saved_position_.generation, saved_position_.next_sequence, saved_position_.time}}};
  collected_position_ = {.time = to_time(seconds)};
  advance_to(seconds);
}

void AccountingCluster::recover_partition(double seconds) {
  replay_saved_inputs();
  const Generation generation = collected_position_.generation + 1;
  lines_ =
      format_event(to_time(seconds), kPartitionRecoveredEvent, 0, saved_position_.next_sequence,
                   {{"generation", generation},
                    {"kept_generation", saved_position_.generation},
                    {"kept_sequence", saved_position_.next_sequence},
                    {"kept_until", format_time(saved_position_.time)}}) +
      '\n';
  collected_position_ = saved_position_;
  collected_position_.generation = generation;
  advance_to(seconds);
}

}  // namespace chainkeeper
