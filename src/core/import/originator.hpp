#pragma once

#include <memory>

#include "core/config/config.hpp"
#include "core/import/offer_batch.hpp"

namespace kestrel {

// Keeps this router's own offers in step with its configuration, in slices.
class Originator {
 public:
  Originator(Table& table, Installer& installer) : table_{table}, batch_{table, installer} {}

  void set_target(std::shared_ptr<const Config> config) { next_ = std::move(config); }
  [[nodiscard]] bool is_busy() const { return target_ || next_; }
  void run_slice();

  static void pack_own(const OriginatedGroup& group, std::vector<std::uint32_t>& offer);
  static void pack_default(std::vector<std::uint32_t>& offer);
  static bool wants_default(const Config& config);

 private:
  std::size_t step();
  void offer_default_routes();
  void enter(std::span<const Prefix> prefixes, Offer::Words offer);
  Offer::Words offer_for(const OriginatedGroup& group);
  [[nodiscard]] OfferId own_offer(const Prefix& prefix) const;
  [[nodiscard]] bool is_offered(const Prefix& prefix, Offer::Words offer) const;

  Table& table_;
  OfferBatch batch_;
  std::shared_ptr<const Config> applied_ = std::make_shared<const Config>();
  std::shared_ptr<const Config> target_;
  std::shared_ptr<const Config> next_;  // waits until the target has been reached
  bool is_withdrawing_ = false;
  std::size_t group_ = 0;
  std::size_t position_ = 0;
  std::vector<std::uint32_t> offer_words_;
  Buffer nlri_;
  std::vector<Prefix> difference_;
};

}  // namespace kestrel
