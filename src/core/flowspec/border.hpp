#pragma once

#include "core/flowspec/rule_table.hpp"
#include "core/import/import_policy.hpp"
#include "core/output/export_policy.hpp"

// The business rules, as they apply to FlowSpec.

namespace kestrel::flow {

// Fills in what follows from the offer's attributes and the sender's settings.
void assess(const Match& match, const ImportProfile& sender, RuleOffer& offer);

// The attributes with which that neighbor gets a rule of another source, if it does.
std::optional<Attributes> exported(const RuleOffer& offer, const Source& source,
                                   const ExportProfile& recipient);

}  // namespace kestrel::flow
