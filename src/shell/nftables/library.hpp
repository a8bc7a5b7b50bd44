#pragma once

#include <dlfcn.h>
#include <libnftnl/chain.h>
#include <libnftnl/expr.h>
#include <libnftnl/object.h>
#include <libnftnl/rule.h>
#include <libnftnl/set.h>
#include <libnftnl/table.h>

#include <stdexcept>

namespace kestrel::nftables {

// libnftnl's functions. It is loaded on first use, so that other routers do not pay for it
// (journal/flowspec.md).
class Library {
  static void* found(void* result) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps the error for each thread
    if (result == nullptr) throw std::runtime_error{dlerror()};
    return result;
  }
  void* handle_ = found(dlopen("libnftnl.so.11", RTLD_NOW));

 public:
// NOLINTBEGIN(cppcoreguidelines-macro-usage,bugprone-macro-parentheses): it needs the name as text
#define KESTREL_NFTNL(name)      \
  decltype(&nftnl_##name) name = \
      reinterpret_cast<decltype(name)>(found(dlsym(handle_, "nftnl_" #name)))
  // NOLINTEND(cppcoreguidelines-macro-usage,bugprone-macro-parentheses)
  KESTREL_NFTNL(batch_begin);
  KESTREL_NFTNL(batch_end);
  KESTREL_NFTNL(nlmsg_build_hdr);
  KESTREL_NFTNL(table_alloc);
  KESTREL_NFTNL(table_free);
  KESTREL_NFTNL(table_set_str);
  KESTREL_NFTNL(table_set_u32);
  KESTREL_NFTNL(table_nlmsg_build_payload);
  KESTREL_NFTNL(chain_alloc);
  KESTREL_NFTNL(chain_free);
  KESTREL_NFTNL(chain_set_str);
  KESTREL_NFTNL(chain_set_u32);
  KESTREL_NFTNL(chain_nlmsg_build_payload);
  KESTREL_NFTNL(set_alloc);
  KESTREL_NFTNL(set_free);
  KESTREL_NFTNL(set_set_str);
  KESTREL_NFTNL(set_set_u32);
  KESTREL_NFTNL(set_nlmsg_build_payload);
  KESTREL_NFTNL(set_elem_alloc);
  KESTREL_NFTNL(set_elem_add);
  KESTREL_NFTNL(set_elem_set);
  KESTREL_NFTNL(set_elem_set_str);
  KESTREL_NFTNL(set_elem_set_u32);
  KESTREL_NFTNL(set_elems_nlmsg_build_payload);
  KESTREL_NFTNL(obj_alloc);
  KESTREL_NFTNL(obj_free);
  KESTREL_NFTNL(obj_set_str);
  KESTREL_NFTNL(obj_set_u32);
  KESTREL_NFTNL(obj_set_u64);
  KESTREL_NFTNL(obj_get_str);
  KESTREL_NFTNL(obj_get_u64);
  KESTREL_NFTNL(obj_nlmsg_build_payload);
  KESTREL_NFTNL(obj_nlmsg_parse);
  KESTREL_NFTNL(rule_alloc);
  KESTREL_NFTNL(rule_free);
  KESTREL_NFTNL(rule_set_str);
  KESTREL_NFTNL(rule_add_expr);
  KESTREL_NFTNL(rule_nlmsg_build_payload);
  KESTREL_NFTNL(expr_alloc);
  KESTREL_NFTNL(expr_set);
  KESTREL_NFTNL(expr_set_str);
  KESTREL_NFTNL(expr_set_u32);
#undef KESTREL_NFTNL
};

// Throws std::runtime_error if it is not installed.
inline const Library& nftnl() {
  static const Library library;
  return library;
}

template <typename Object>
Object* allocated(Object* object) {
  if (object == nullptr) throw std::bad_alloc{};
  return object;
}

}  // namespace kestrel::nftables
