find_library(nettle libnettle.a REQUIRED)  # static, for the reason in journal/linking.md
kestrel_library(wire kestrel_base ${nettle})
