#pragma once

#include <CLI/CLI.hpp>

#include "lab/generate/recipe.hpp"
#include "lab/run/options.hpp"

namespace kestrel::lab {

struct ReportOptions {
  bool json = false;
  std::filesystem::path html;
  std::filesystem::path svg;
  std::filesystem::path time_svg;
};

// Each adds to `command` the options that fill in its second argument.
void describe(CLI::App& command, Recipe& recipe);
void describe(CLI::App& command, ReportOptions& options);
void describe(CLI::App& command, RunOptions& options);

}  // namespace kestrel::lab
