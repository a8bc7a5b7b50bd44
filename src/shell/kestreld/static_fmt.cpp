// The compiled part of fmt, once. Debian ships it only as a shared library, which would load the
// shared libstdc++ as well; fmt's header-only mode would compile it again in every file.

#include <fmt/format-inl.h>

namespace fmt::detail {

template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);
template locale_ref::locale_ref(const std::locale&);
template std::locale locale_ref::get() const;

}  // namespace fmt::detail
