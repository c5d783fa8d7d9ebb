// Each function adds subcommands to `program`. `registry` outlives their actions.
#pragma once

#include "chainkeeper/function.h"
#include "cli/command.h"

namespace chainkeeper {

// Traffic.
void add_generate_command(Command& program, const FunctionRegistry& registry);
void add_bench_command(Command& program, const FunctionRegistry& registry);
void add_cluster_bench_commands(Command& program, const FunctionRegistry& registry);
void add_router_bench_command(Command& program, const FunctionRegistry& registry);
void add_run_command(Command& program, const FunctionRegistry& registry);
void add_replay_command(Command& program, const FunctionRegistry& registry);
void add_verify_command(Command& program, const FunctionRegistry& registry);

// Nodes.
void add_node_commands(Command& program, const FunctionRegistry& registry);
void add_host_command(Command& program);
void add_up_and_down_commands(Command& program, const FunctionRegistry& registry);
void add_gateway_command(Command& program, const FunctionRegistry& registry);

// Operations.
void add_config_commands(Command& program, const FunctionRegistry& registry);
void add_status_command(Command& program, const FunctionRegistry& registry);
void add_placement_commands(Command& program);
void add_recover_command(Command& program);
void add_save_commands(Command& program);
void add_restart_command(Command& program, const FunctionRegistry& registry);
void add_state_command(Command& program, const FunctionRegistry& registry);
void add_collector_command(Command& program);
void add_event_commands(Command& program);
void add_block_commands(Command& program);
void add_subscriber_commands(Command& program);
void add_radius_command(Command& program);
void add_running_config_command(Command& program);

// Security. add_key_option adds --key-file to the subcommands that exist so far.
void add_key_option(Command& program);
void add_keygen_command(Command& program);

}  // namespace chainkeeper
