#include "lab/support/parallel.hpp"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "lab/support/interruption.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

std::vector<unsigned> core_numbers() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  std::vector<unsigned> numbers;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) numbers.push_back(core);
  }
  return numbers;
}

unsigned usable_cores() { return static_cast<unsigned>(core_numbers().size()); }

void parallel_for(std::size_t count, const std::function<void(std::size_t)>& task,
                  unsigned threads) {
  std::atomic<std::size_t> next{0};
  const auto work = [&] {
    for (std::size_t index = next++; index < count; index = next++) {
      throw_if_interrupted();
      task(index);
    }
  };
  std::vector<std::future<void>> workers(std::min<std::size_t>(count, threads));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
}

}  // namespace kestrel::lab
