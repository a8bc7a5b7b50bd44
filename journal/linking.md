# Linking

An exchange runs 2,400 copies of `kestreld`, so what an idle copy costs is paid 2,400 times.
The default link loaded libstdc++, libgcc_s, libm, libfmt and libtomlplusplus, and each shared
library dirties its own relocation and data pages in every process.

| link | `kestreld --check`, median of 300 | idle anonymous memory |
| --- | --- | --- |
| shared libraries | 3.6 ms | 344 KiB |
| **C++ libraries static, unused sections dropped** | 1.6 ms | 240 KiB |
| the same with link-time optimization | 1.5 ms | 248 KiB |

Link-time optimization was expected to speed up the table code. Three alternating runs of the
*border* benchmark on a busy machine took 2.2, 2.4 and 3.2 s without it and 2.3, 2.6 and 2.4 s with
it, which is no gain that could be told from noise. It would make every test program's link take
seconds, so it is off.

It is all or nothing: a single shared C++ library brings the shared libstdc++ back. Debian has no
static fmt, so `src/daemon/static_fmt.cpp` compiles its out-of-line part once, and toml++ is used
header-only. A system test checks that no C++ library is loaded. glibc stays shared, so that its
security updates apply, and the program stays position-independent.
