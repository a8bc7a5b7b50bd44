# The manual said that a catalog never shows a prefix that you have stopped originating

**Found by:** a model reading a record of real sessions against the specification of catalogs.

**How it showed:** A router's catalog still listed such a prefix, which another member originated too.

**Fix:** The manual now says so. A listing announces no route, and no code was changed.
The page also says now what becomes of numbers in an upgrade and a graceful restart, that one ANSWER can serve several ASKs, that an empty PATH for an unbound number is ignored, and how an edition is recognized.
