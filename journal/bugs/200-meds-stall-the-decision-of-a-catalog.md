# MEDs on offers for listed prefixes stopped the router at each loss

**Found by:** a model testing catalogs.

**How it showed:** 900,000 prefixes came by catalog, and providers offered them too, each prefix with one of 50 MEDs. When the
catalogs' source was lost, one turn took 3.7 s with four providers, and 26 s with 34. A dead route stayed for that long.

**Cause:** With any MED in a catalog, its decision made a pass over all offers for each combination of offers that some entry had:
up to 4,096 passes over 64 offers for each source. The sweep counted a catalog as 65 rows at most, so the whole table was one slice.

**Fix:**

- The offers are put in order once. Each takes the entries that are left, less those of the offers that beat it on MED.
- A catalog with 256 offers takes no more than 8 from a source. The entries of further ones are spilled into rows. So no pass
  over a catalog's offers costs more than a fixed multiple of one over a row's.
- The sweep decides a large catalog at once, and that work ends its slice.

**Test:** `ManyMeds` and `DividedCatalogs` in `tests/unit/router/divided_catalogs_test.cpp`. The second compares with the decision in rows.

**Cost:** Entries that are spilled by the new limit are repaired as fast as loose prefixes, and no faster.
