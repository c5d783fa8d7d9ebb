// Changes to the state of one address, for the commands and for the API. Each function returns the
// result as JSON, and throws as execute_control_record does. An empty `function_name` selects the
// only function of the type.
#pragma once

#include <string>

#include "cli/control_record.h"

namespace chainkeeper {

// Returns the address in `text`. Throws InputError unless it names one subscriber.
IpAddress parse_subscriber(const AddressPlan& plan, const std::string& text);

// `action` is "block" or "unblock". `audit` is as in execute_function_command.
Json change_block(RecordSender& sender, const std::string& action, const std::string& address,
                  const std::string& function_name, const Json& audit = {});

Json assign_plan(RecordSender& sender, const std::string& address, const std::string& plan,
                 const std::string& function_name, const Json& audit = {});

Json release_subscriber(RecordSender& sender, const std::string& address, const Json& audit = {});

}  // namespace chainkeeper
