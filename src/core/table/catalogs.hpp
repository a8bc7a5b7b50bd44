#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "core/table/catalog.hpp"

namespace kestrel {

// Neighbors choose the names, so the seed must be secret.
struct CatalogNameHash {
  std::uint64_t seed = 0;

  std::size_t operator()(const CatalogName& name) const;
};

// What a page is to a catalog, if anything.
struct PageRole {
  CatalogId catalog = no_catalog;
  std::uint8_t block = 0;  // of its entries, or of its bundles
};

// The catalogs that a router has, and how to get from a name or a page to them.
// shelving.hpp adds and removes them.
class Catalogs {
 public:
  explicit Catalogs(std::uint64_t seed) : by_name_{0, CatalogNameHash{seed}} {}

  Catalog& operator[](CatalogId id) { return *by_id_[id]; }
  const Catalog& operator[](CatalogId id) const { return *by_id_[id]; }

  // Starts loading where it is.
  void prefetch(CatalogId id) const { prefetch_line(&by_id_[id]); }

  void prefetch_role(PageId page) const {
    if (page < roles_.size()) prefetch_line(&roles_[page]);
  }

  // The same as its own flag, without waiting for it.
  [[nodiscard]] bool has_tails(CatalogId id) const { return have_tails_[id]; }
  void set_has_tails(Catalog& catalog) { have_tails_[catalog.id] = catalog.has_tails = true; }

  [[nodiscard]] CatalogId find(const CatalogName& name) const {
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? no_catalog : found->second;
  }
  [[nodiscard]] PageRole role(PageId page) const {
    return page < roles_.size() ? roles_[page] : PageRole{};
  }
  // Some are null.
  [[nodiscard]] const std::vector<std::unique_ptr<Catalog>>& all() const { return by_id_; }
  [[nodiscard]] std::size_t size() const { return by_name_.size(); }
  [[nodiscard]] CatalogNameHash name_hash() const { return by_name_.hash_function(); }

  // There must be fewer than `no_catalog`.
  Catalog& create(const CatalogName& name);
  // The next one gets this id, which must be above all that were ever given.
  void skip_to(CatalogId id);
  void erase(const Catalog& catalog);
  void set_role(PageId page, PageRole role);

 private:
  std::vector<std::unique_ptr<Catalog>> by_id_;
  std::vector<bool> have_tails_;
  std::vector<CatalogId> vacant_;
  boost::unordered_flat_map<CatalogName, CatalogId, CatalogNameHash> by_name_;
  std::vector<PageRole> roles_;
};

}  // namespace kestrel
