// Each step changes the key file of one host, once every process of the cluster has taken the
// previous step. No key travels through the cluster, because the old one may be compromised.
#include "cli/key_rotation_commands.h"

#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_survey.h"
#include "cli/key_step_lock.h"
#include "cli/output.h"
#include "net/process_keys.h"

namespace chainkeeper {
namespace {

constexpr std::chrono::seconds kKeyStepTimeout{30};
constexpr Duration kKeySurveyInterval = 100ms;

struct KeyOptions {
  OperatorOptions common;
  std::string step_name;
  std::filesystem::path new_key_path;
  bool is_forced = false;
};

struct KeyStep {
  KeyRing keys;                       // After the step.
  ClusterSurvey::Condition is_ready;  // Must hold for every process before it.
  std::string obstacle;               // Precedes the processes that are not ready.
  std::string result;                 // Completes "This host".
  std::string next_step;
};

KeyRing load_cluster_keys(const KeyOptions& options) {
  get_etcd_endpoints(options.common.cluster);  // Finds the key of a local cluster.
  std::optional<KeyRing> keys = get_process_keys();
  if (!keys) throw InputError("there is no key file; set --key-file or $CHAINKEEPER_KEY_FILE");
  return std::move(*keys);
}

bool has_key_ring(const ProcessReport& process, const KeyRing& keys) {
  const ProcessReport expected = make_process_report(&keys, {});
  return process.active_key == expected.active_key &&
         process.accepted_keys == expected.accepted_keys;
}

ClusterSurvey::Condition make_active_key_condition(const ClusterKey& key) {
  return [fingerprint = key.get_fingerprint()](const ProcessReport& process) {
    return process.active_key == fingerprint;
  };
}

KeyStep plan_addition(KeyRing keys, const KeyOptions& options) {
  const KeyRing added = read_key_file(options.new_key_path);
  const KeyFingerprint fingerprint = added.active.get_fingerprint();
  if (keys.active == added.active || keys.previous == added.active ||
      keys.has_retired(fingerprint)) {
    throw InputError(fmt::format("the cluster has already used the key in {}; run `keygen`",
                                 options.new_key_path.string()));
  }
  if (keys.previous) throw InputError("the last rotation is unfinished; run `key retire` first");
  if (keys.next && keys.next != added.active) {
    throw InputError("this host has added another key; run `key activate` or `key cancel` first");
  }
  keys.next = added.active;
  return {keys,
          [keys](const ProcessReport& process) {
            return std::ranges::all_of(process.accepted_keys,
                                       [&](KeyFingerprint key) { return keys.find_key(key); });
          },
          "these processes may have a third key; finish or cancel their rotation first",
          "accepts key " + to_string(fingerprint), "Next, run `key activate` on every host."};
}

KeyStep plan_activation(KeyRing keys, const KeyOptions& /*options*/) {
  if (!keys.next && !keys.previous)
    throw InputError("this host has no new key; run `key add` first");
  if (keys.next) keys.activate_next_key();
  const KeyFingerprint fingerprint = keys.active.get_fingerprint();
  return {keys,
          [=](const ProcessReport& process) { return process.accepted_keys.contains(fingerprint); },
          "these processes may lack the new key; run `key add` on their hosts first",
          "sends with key " + to_string(fingerprint), "Next, run `key retire` on every host."};
}

KeyStep plan_retirement(KeyRing keys, const KeyOptions& /*options*/) {
  if (keys.next)
    throw InputError("this host still sends with the old key; run `key activate` first");
  if (keys.previous) keys.retire_previous_key();
  if (keys.retired.empty()) throw InputError("this host has no old key; run `key add` first");
  return {
      keys, make_active_key_condition(keys.active),
      "these processes may still send with the old key; run `key activate` on their hosts first",
      "refuses key " + to_string(keys.retired.back()), "The rotation is finished."};
}

KeyStep plan_cancellation(KeyRing keys, const KeyOptions& /*options*/) {
  if (keys.previous) throw InputError("this host has activated the new key; finish the rotation");
  keys.next.reset();
  return {keys, make_active_key_condition(keys.active),
          "these processes may have activated the new key; finish the rotation",
          "accepts only key " + to_string(keys.active.get_fingerprint()),
          "The rotation is cancelled."};
}

// Returns the first survey in which the processes that follow this host's file have `keys`.
ClusterSurvey wait_for_own_processes(const KeyRing& keys, const OperatorOptions& options) {
  const std::uint64_t file_id = get_key_file_location().id;
  const MonotonicTime deadline = get_monotonic_time() + options.get_timeout();
  for (;; std::this_thread::sleep_for(kKeySurveyInterval)) {
    ClusterSurvey survey = survey_cluster(options);
    const auto is_ready = [&](const ProcessReport& process) {
      return process.key_file_id != file_id || has_key_ring(process, keys);
    };
    if (std::ranges::all_of(survey.processes, is_ready)) return survey;
    if (get_monotonic_time() < deadline) continue;
    throw std::runtime_error(fmt::format(
        "the key file is changed, but these processes have not read it; see their logs: {}",
        format_name_list(survey.list_unready_processes(is_ready))));
  }
}

void check_step_is_safe(const KeyStep& step, const KeyRing& current, const KeyOptions& options,
                        std::optional<KeyStepLock>& lock) {
  const std::string added_key = step.keys.next ? to_string(step.keys.next->get_fingerprint()) : "";
  lock.emplace(get_etcd_endpoints(options.common.cluster), options.step_name + added_key,
               options.common.get_timeout());
  reload_process_keys();
  if (const KeyRing keys = get_process_keys().value(); keys != current && keys != step.keys)
    throw InputError("another step has changed the key file meanwhile; see `key status`");
  const std::vector<std::string> unready =
      survey_cluster(options.common).list_unready_processes(step.is_ready);
  if (!unready.empty()) {
    throw InputError(fmt::format("{}, or cut them off with --force: {}", step.obstacle,
                                 format_name_list(unready)));
  }
  if (!lock->renew_lease())
    throw std::runtime_error("the survey outlasted the step's lock in etcd; repeat the command");
}

int run_key_step(KeyStep (*plan_step)(KeyRing, const KeyOptions&), const KeyOptions& options) {
  const KeyRing current = load_cluster_keys(options);
  const KeyStep step = plan_step(current, options);
  std::optional<KeyStepLock> lock;  // Until this host's processes have read the file.
  if (step.keys != current) {
    if (!options.is_forced) check_step_is_safe(step, current, options, lock);
    replace_key_file(get_key_file_location().path, step.keys);
    reload_process_keys();
  }
  const std::vector<std::string> pending =
      wait_for_own_processes(step.keys, options.common)
          .list_unready_processes(
              [&](const ProcessReport& process) { return has_key_ring(process, step.keys); });
  return print_result(
      options.common,
      {{"active_key", to_string(step.keys.active.get_fingerprint())},
       {"complete", pending.empty()},
       {"pending", pending}},
      fmt::format("This host {}. {}", step.result,
                  pending.empty()
                      ? "The step is complete everywhere. " + step.next_step
                      : "Run the step on the hosts of " + format_name_list(pending) + "."));
}

// Returns the step that the slowest process needs next, or "" if no rotation is in progress.
std::string find_next_key_step(const ProcessSurvey& survey) {
  std::set<KeyFingerprint> active_keys;
  std::set<std::set<KeyFingerprint>> rings;
  for (const ProcessReport& process : survey.processes) {
    active_keys.insert(process.active_key.value_or(KeyFingerprint{}));
    rings.insert(process.accepted_keys);
  }
  if (active_keys.size() > 1) return "activate";
  if (rings.size() <= 1 && (rings.empty() || rings.begin()->size() == 1)) return "";
  if (std::ranges::any_of(survey.processes, &ProcessReport::has_previous_key)) return "retire";
  return rings.size() > 1 ? "add" : "activate";
}

int run_key_status(const KeyOptions& options) {
  load_cluster_keys(options);
  const ClusterSurvey survey = survey_cluster(options.common);
  Json processes = Json::array();
  TextTable rows{{"PROCESS", "ADDRESS", "SENDS WITH", "ACCEPTS"}};
  for (const ProcessReport& process : survey.processes) {
    std::vector<std::string> accepted;
    accepted.reserve(process.accepted_keys.size());
    for (const KeyFingerprint key : process.accepted_keys) accepted.push_back(to_string(key));
    const std::vector<std::string>& row = rows.emplace_back(std::vector{
        survey.get_process_name(process), to_string(process.get_address()),
        to_string(process.active_key.value_or(KeyFingerprint{})), format_name_list(accepted)});
    processes.push_back({{"name", row[0]},
                         {"address", row[1]},
                         {"active_key", row[2]},
                         {"accepted_keys", accepted}});
  }
  const std::vector<std::string> silent = survey.list_silent_processes();
  const std::string step = find_next_key_step(survey);
  if (!options.common.prints_json) print_table(rows);
  std::string text = step.empty() ? "No rotation is in progress."
                                  : fmt::format("The next step is `key {}`.", step);
  if (!silent.empty()) text += fmt::format(" Unknown: {}.", format_name_list(silent));
  return print_result(options.common,
                      {{"next_step", step.empty() ? Json() : Json(step)},
                       {"processes", processes},
                       {"silent", silent}},
                      text);
}

void add_key_step(Command& parent, const std::string& name, const std::string& description,
                  KeyStep (*plan_step)(KeyRing, const KeyOptions&)) {
  Command& command = parent.add_subcommand(name, description);
  auto& options = command.create_options<KeyOptions>();
  options.step_name = name;
  if (plan_step == plan_addition) {
    command.add_required_option("FILE", options.new_key_path, "A new key from `keygen`");
  }
  command.add_flag("--force", options.is_forced,
                   "Proceed although processes are silent or not ready, which can cut them off");
  add_operator_options(command, options.common, kKeyStepTimeout,
                       "Run it on every host, as a user who can replace the key file. It says "
                       "whether the step is complete everywhere, and can be repeated.");
  command.set_action([plan_step, &options] { return run_key_step(plan_step, options); });
}

}  // namespace

void add_key_rotation_commands(Command& program) {
  Command& key = program.add_subcommand("key", "Replace the cluster key while traffic flows");
  add_key_step(key, "add", "Step 1: accept a new key too", plan_addition);
  add_key_step(key, "activate", "Step 2: send with the new key", plan_activation);
  add_key_step(key, "retire", "Step 3: refuse the old key", plan_retirement);
  add_key_step(key, "cancel", "Undo `key add`", plan_cancellation);
  Command& status = key.add_subcommand("status", "List the keys of every process");
  auto& options = status.create_options<KeyOptions>();
  add_operator_options(status, options.common, kKeyStepTimeout, "");
  status.set_action([&options] { return run_key_status(options); });
}

}  // namespace chainkeeper
