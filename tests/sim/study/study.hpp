#pragma once

#include "lab/generate/recipe.hpp"

namespace kestrel::sim {

struct StudyOptions {
  lab::Recipe recipe;  // only its topology is used
  unsigned trials = 50;
  double delay_ms = 0.2;  // each link's, one way, is a tenth of this to all of it
  double lag_ms = 0.2;    // each turn of an event loop waits up to this long
  bool is_lag_sudden = false;
};

// Follows one prefix at a time through a withdrawal, a link failure and a silent cut of its origin,
// and prints a line of figures for each kind of event.
void run_study(const StudyOptions& options);

}  // namespace kestrel::sim
