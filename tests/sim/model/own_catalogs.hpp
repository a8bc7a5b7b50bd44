#pragma once

#include "catalogs/naming.hpp"
#include "core/config/config.hpp"

namespace kestrel::sim {

class ScriptedRouter;

// Two origins may cut the same catalog, and then use it without its body ever crossing a wire. So
// a twin of the router originates the same prefixes, for a neighbor that wants every body.
class OwnCatalogs {
 public:
  OwnCatalogs();
  OwnCatalogs(const OwnCatalogs&) = delete;
  OwnCatalogs& operator=(const OwnCatalogs&) = delete;
  ~OwnCatalogs();

  void follow(const Config& config, Instant now, catalogs::Library& library);

 private:
  void fetch(catalogs::Library& library);

  Instant followed_at_;
  std::unique_ptr<ScriptedRouter> twin_;
};

}  // namespace kestrel::sim
