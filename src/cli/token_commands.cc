// `token create`, `token list` and `token revoke`: who may use the API.
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/management_commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "management/tokens.h"

namespace chainkeeper {
namespace {

struct TokenOptions : OperatorOptions {
  std::string name;
  std::string role;
  Duration lifetime = std::chrono::days(90);
};

int run_token_creation(const TokenOptions& options) {
  const Role role = parse_role(options.role);
  if (options.lifetime <= 0s) throw InputError("--expires-in must be above 0");
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  const Time now = std::chrono::system_clock::now();
  const std::string secret = create_token(etcd, options.name, role, now, options.lifetime);
  return print_result(options,
                      {{"name", options.name},
                       {"role", options.role},
                       {"expires", format_time(now + options.lifetime)},
                       {"token", secret}},
                      secret);
}

int run_token_listing(const TokenOptions& options) {
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  TextTable rows{{"NAME", "ID", "ROLE", "EXPIRES"}};
  for (const Token& token : list_tokens(etcd)) {
    const bool has_expired = token.expiry_time <= std::chrono::system_clock::now();
    const std::string role(get_role_name(token.role));
    const std::string expiry = format_time(token.expiry_time);
    rows.push_back({token.name, token.get_id(), role, expiry + (has_expired ? " (expired)" : "")});
    if (!options.prints_json) continue;
    print_json({{"name", token.name},
                {"id", token.get_id()},
                {"role", role},
                {"created", format_time(token.creation_time)},
                {"expires", expiry},
                {"expired", has_expired}});
  }
  if (!options.prints_json) print_table(rows);
  return kExitSuccess;
}

int run_token_revocation(const TokenOptions& options) {
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  revoke_token(etcd, options.name);
  return print_result(options, {{"name", options.name}, {"revoked", true}},
                      fmt::format("The token {} is revoked.", options.name));
}

TokenOptions& add_token_action(Command& command, int (*run)(const TokenOptions&)) {
  auto& options = command.create_options<TokenOptions>();
  add_cluster_options(command, options.cluster);
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
  command.set_action([&options, run] { return run(options); });
  return options;
}

}  // namespace

void add_token_commands(Command& program) {
  Command& token = program.add_subcommand("token", "Create, list or revoke the tokens of the API");

  Command& create =
      token.add_subcommand("create", "Print a new token, which cannot be shown again");
  TokenOptions& options = add_token_action(create, run_token_creation);
  create.add_required_option("NAME", options.name, "Names the token in audit records");
  create.add_required_option("--role ROLE", options.role, "viewer, provisioning, legal or admin");
  create.add_option("--expires-in TIME", options.lifetime, "At most 365d (default: 90d)");

  add_token_action(token.add_subcommand("list", "List the tokens"), run_token_listing);

  Command& revoke = token.add_subcommand("revoke", "Refuse a token's requests from now on");
  revoke.add_required_option("NAME", add_token_action(revoke, run_token_revocation).name,
                             "As in `token list`");
}

}  // namespace chainkeeper
