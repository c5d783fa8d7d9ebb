#pragma once

#include <chainkeeper/function.h>

chainkeeper::FunctionType make_firewall_type();
chainkeeper::FunctionType make_load_balancer_type();
