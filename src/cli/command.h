// The command-line parser. It wraps CLI11, which only command.cc includes: CLI11 adds about half a
// minute of compiling and linting to each file that uses it.
//
//   void add_greet_command(Command& program) {
//     Command& command = program.add_subcommand("greet", "Print a greeting");
//     auto& options = command.create_options<GreetOptions>();
//     command.add_required_option("--name", options.name, "Who is greeted");
//     command.set_action([&options] { return run_greet(options); });
//   }
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "chainkeeper/address.h"
#include "chainkeeper/time.h"

namespace CLI {
class App;
}

namespace chainkeeper {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;   // Also for any exception other than InputError.
inline constexpr int kExitBadInput = 2;  // Also for InputError and for usage errors.

// The types that an option can have, besides std::optional and std::vector of them. Each parser
// throws InputError.
void parse_option_value(const std::string& text, std::string& value);
void parse_option_value(const std::string& text, std::filesystem::path& value);
void parse_option_value(const std::string& text, std::uint16_t& value);
void parse_option_value(const std::string& text, std::uint32_t& value);
void parse_option_value(const std::string& text, std::uint64_t& value);
void parse_option_value(const std::string& text, double& value);    // Finite and not negative.
void parse_option_value(const std::string& text, Duration& value);  // "150ms"
void parse_option_value(const std::string& text, Time& value);      // RFC 3339.
void parse_option_value(const std::string& text, SocketAddress& value);
void parse_option_value(const std::string& text, IpAddress& value);

template <typename T>
void parse_option_value(const std::string& text, std::optional<T>& value) {
  parse_option_value(text, value.emplace());
}

template <typename T>
void parse_option_value(const std::string& text, std::vector<T>& values) {
  parse_option_value(text, values.emplace_back());
}

class Command {
 public:
  // Creates the program's root command.
  Command(const std::string& name, const std::string& description, const std::string& version);
  explicit Command(CLI::App& app);
  ~Command();

  Command& add_subcommand(const std::string& name, const std::string& description);

  // Returns a value that lives as long as this command.
  template <typename Options>
  Options& create_options() {
    auto options = std::make_shared<Options>();
    owned_options_.push_back(options);
    return *options;
  }

  // `name` is "--flag", "--flag PLACEHOLDER", or "NAME" for a positional argument. `help` states
  // the default. An option whose `value` is a vector may be repeated.
  template <typename T>
  void add_option(const std::string& name, T& value, const std::string& help) {
    add_parser(name, help, /*is_required=*/false, kIsVector<T>, make_parser(value));
  }

  template <typename T>
  void add_required_option(const std::string& name, T& value, const std::string& help) {
    add_parser(name, help, /*is_required=*/true, kIsVector<T>, make_parser(value));
  }

  // Adds an option to every subcommand that exists so far.
  template <typename T>
  void add_common_option(const std::string& name, T& value, const std::string& help) {
    for (Command& subcommand : subcommands_) {
      if (subcommand.action_) subcommand.add_option(name, value, help);
      subcommand.add_common_option(name, value, help);
    }
  }

  // Adds an option for a name that other commands print, so it refuses control characters.
  void add_name_option(const std::string& name, std::string& value, const std::string& help);

  void add_flag(const std::string& name, bool& value, const std::string& help);

  // Adds a flag without an effect to every subcommand so far that lacks one of that name.
  void add_missing_flag(const std::string& name, const std::string& help);

  // Sets the text at the end of --help, such as examples and exit statuses.
  void set_footer(const std::string& text);

  // `action` returns the exit status. That of the root command runs before any subcommand's.
  void set_action(std::function<int()> action) { action_ = std::move(action); }

  // Returns the name of the subcommand that runs. Requires that run() has parsed the arguments.
  const std::string& get_selected_name() const;

  // Parses the arguments, runs the selected subcommand, prints any error, and returns the exit
  // status. Lost output is an error.
  int run(int argc, const char* const* argv);

 private:
  using Parser = std::function<void(const std::string& text)>;

  template <typename T>
  static constexpr bool kIsVector = requires(T& values) { values.emplace_back(); };

  template <typename T>
  static Parser make_parser(T& value) {
    return [&value](const std::string& text) { parse_option_value(text, value); };
  }

  void add_parser(const std::string& name, const std::string& help, bool is_required,
                  bool is_repeatable, Parser parse);

  const Command& find_selected_command() const;
  int run_selected_command(int argc, const char* const* argv);

  std::unique_ptr<CLI::App> root_app_;
  CLI::App& app_;
  std::list<Command> subcommands_;
  std::vector<std::shared_ptr<void>> owned_options_;
  std::function<int()> action_;
};

}  // namespace chainkeeper
