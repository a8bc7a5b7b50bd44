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
static fmt, so `src/shell/kestreld/static_fmt.cpp` compiles its out-of-line part once, and toml++ is used
header-only. A system test checks that no C++ library is loaded. glibc stays shared, so that its
security updates apply, and the program stays position-independent.

## Nettle

Catalogs need SHA-256, and at first Nettle was linked in for the same reason. But it is under the LGPL,
which binds whoever passes on a program that contains it, and the package's copyright file said MIT only.

| Nettle | processor time of `kestreld --check`, median of 300 in turn on a busy machine | idle anonymous memory, 5 starts |
| --- | --- | --- |
| linked in | 2.39 ms | 308 to 312 KiB |
| **shared** | 2.64 ms | 320 to 324 KiB |

That is 28 MiB for 2,400 daemons. It is a C library, so it does not bring libstdc++ back, and its security
updates now apply. A SHA-256 of our own would cost neither, but is code that a library already has.
