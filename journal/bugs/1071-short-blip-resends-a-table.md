# A shorter blip than before sent a provider's table on again (1071)

**Found by:** a model that tested quick BFD on real daemons.

**How it showed:** A router had two providers with 50,000 routes, and a customer. A blip of 0.2 s on its main provider's link changed 66,301 routes at that customer, against none on 3a5d69de.

**Cause:** The provider's report made the link suspect after 0.15 s. Every route then moved to the other provider and back.

**Fix:** A provider or peer with over 16,384 routes is no witness to a router that sends some neighbor that many. Such a router leaves a cut provider after 0.35 s, as before. Its own report still speeds the other direction.

**Still open:** A blip of 0.3 s or more moves the table and back, as it does on 3a5d69de.

**Test:** `Witnessed.AShortBlipSendsNoLargeTableOnAgain`.
