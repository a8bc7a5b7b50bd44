# RPKI fails open

**Found by.** The project's own manual.

**How it showed.** Invalid routes are accepted after a reload that first names a cache, if no cache answers within 30 s of a start, and once the records have expired.

**Cause.** Without records, every route is not-found.

**Fix.** A reload that first names a cache begins the same wait as a start. The table that stands in for the records lists the prefix and origin of each route that was accepted then ([215](215-rpki-wait-withdraws-second-choices.md)), and those are not-found meanwhile.
It depends on no offer, so it holds for a route that is sent again, after a reset, in catalogs and on export.

**Test.** `test_new_routes_wait_for_the_records_after_a_reload_turns_rpki_on` in `tests/system/test_rpki.py`, and `tests/system/test_refresh_while_rpki_is_awaited.py`.

**Cost.** That reload makes one pass over the routes, in one turn, and keeps a digest of each until the records come. New routes wait for up to 30 s.

**Failed attempts.** a4b56e8 began the same wait as a start, and exempted accepted routes. That withdrew each route that was sent again, and was undone: see [210](210-rpki-wait-withdraws-working-routes.md).

**Still open.** The other two cases cannot be mended. A router without records cannot tell an invalid route from any other, so it can only take all or none. Taking none would break promise 3
for every route whenever the caches are away, and RFC 8210 §6 forbids keeping records past their expiry. An operator who prefers that can reject `not-found`.
`test_invalid_routes_pass_only_while_every_cache_is_away` tests this limit. What shortened the records' life
or the way to a cache is mended: see [140](140-rtr-stays-at-version-0.md) and [164](164-cache-name-doubles-redial.md).
