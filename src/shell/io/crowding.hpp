#pragma once

namespace kestrel {

// Whether more than so many processes of our name may run on each of our processors, on average.
// One that may also run elsewhere counts only by the share of its processors that are ours.
// On a host with that many, it reads the list of all processes, so call it rarely.
// A rough count reads the names of only a sample, which is no larger on a host with more cores.
enum class Census : bool { exact, rough };
bool has_more_namesakes_on_a_core_than(int most, Census census = Census::exact);

}  // namespace kestrel
