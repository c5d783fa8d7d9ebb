#include "cli/command.h"

#include <cstdio>

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "base/json_text.h"
#include "chainkeeper/config.h"
#include "cli/output.h"

namespace chainkeeper {

Command::Command(const std::string& name, const std::string& description,
                 const std::string& version)
    : root_app_(std::make_unique<CLI::App>(description, name)), app_(*root_app_) {
  app_.set_version_flag("--version", fmt::format("{} {}", name, version));
  app_.require_subcommand(0, 1);
}

Command::Command(CLI::App& app) : app_(app) {}

Command::~Command() = default;

Command& Command::add_subcommand(const std::string& name, const std::string& description) {
  return subcommands_.emplace_back(*app_.add_subcommand(name, description));
}

void Command::add_name_option(const std::string& name, std::string& value,
                              const std::string& help) {
  add_parser(name, help, /*is_required=*/false, kIsVector<std::string>,
             [&value](const std::string& text) {
               if (std::ranges::any_of(text, absl::ascii_iscntrl) ||
                   escape_terminal_controls(text) != text)
                 throw InputError("the name has a control character");
               value = text;
             });
}

void Command::add_flag(const std::string& name, bool& value, const std::string& help) {
  app_.add_flag(name, value, help);
}

void Command::add_missing_flag(const std::string& name, const std::string& help) {
  for (Command& subcommand : subcommands_) subcommand.add_missing_flag(name, help);
  if (action_ && !root_app_ && app_.get_option_no_throw(name) == nullptr) app_.add_flag(name, help);
}

void Command::set_footer(const std::string& text) { app_.footer(text); }

void Command::add_parser(const std::string& name, const std::string& help, bool is_required,
                         bool is_repeatable, Parser parse) {
  const std::size_t space = name.find(' ');
  const std::string flag = name.substr(0, space);
  const auto parse_all = [flag, parse = std::move(parse)](const CLI::results_t& texts) {
    try {
      for (const std::string& text : texts) parse(text);
    } catch (const InputError& error) {
      throw CLI::ValidationError(flag, error.what());
    }
    return true;
  };
  CLI::Option* option = app_.add_option(flag, parse_all, help)->required(is_required);
  if (flag.starts_with('-')) {
    option->type_name(space == std::string::npos ? "VALUE" : name.substr(space + 1));
  }
  if (is_repeatable) option->take_all();
  if (is_repeatable && !flag.starts_with('-')) option->expected(-1)->allow_extra_args();
}

const Command& Command::find_selected_command() const {
  for (const Command& subcommand : subcommands_) {
    if (subcommand.app_.parsed()) return subcommand.find_selected_command();
  }
  return *this;
}

const std::string& Command::get_selected_name() const {
  return find_selected_command().app_.get_name();
}

int Command::run_selected_command(int argc, const char* const* argv) {
  try {
    app_.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app_.exit(error) == 0 ? kExitSuccess : kExitBadInput;
  }
  const Command& selected = find_selected_command();
  if (&selected == this || !selected.action_) {
    fmt::print(stderr, "{}", app_.help());
    return kExitBadInput;
  }
  const int status = action_ ? action_() : kExitSuccess;
  return status == kExitSuccess ? selected.action_() : status;
}

int Command::run(int argc, const char* const* argv) {
  const auto report_error = [&](const std::exception& error, int exit_status) {
    spdlog::default_logger()->flush();
    // Unlike fmt::print, this does not throw if standard error is unwritable too.
    std::fputs(fmt::format("{}: {}\n", app_.get_name(), error.what()).c_str(), stderr);
    return exit_status;
  };
  try {
    const int status = run_selected_command(argc, argv);
    spdlog::default_logger()->flush();
    if (status == kExitSuccess) flush_standard_output();
    return status;
  } catch (const InputError& error) {
    return report_error(error, kExitBadInput);
  } catch (const std::system_error& error) {
    // The reader of the output, such as `head`, has all that it needs.
    return error.code() == std::errc::broken_pipe ? kExitFailure
                                                  : report_error(error, kExitFailure);
  } catch (const std::exception& error) {
    return report_error(error, kExitFailure);
  }
}

}  // namespace chainkeeper
