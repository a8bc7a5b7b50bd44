#include "policy/filter.hpp"
