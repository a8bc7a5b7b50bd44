# MEDs behind reflectors

**The problem.** RFC 4271 compares MEDs only within one neighboring AS, so A can beat B, B beat C, and C beat A. Reflectors show a router only some of the routes, and then the AS may have no state of rest
([bug 156](bugs/156-reflectors-never-settle.md)). That breaks promise 3. Two earlier cures watched for the repetition and then bent one router's decision. Both outlived their cause, and one made a loop.

**The model.** [med_model.cpp](experiments/med_model.cpp) makes random networks of 4 to 7 routers in five arrangements of reflectors, and tries every order in which they can act.
In `med_model 20000 good clients`, all reflectors are Kestrels, half of the other routers are not, and each reflector is nearest to its own clients. No rule gave a loop there.

| rule | networks that can flap for ever, of 20,000 | networks in which some traffic ignores a lower MED |
| --- | --- | --- |
| standard | 1,439 | 6,563 |
| remove MEDs at our borders | 804 | 11,193 |
| fewest iBGP hops before MED | 373 | 11,883 |
| Kestrels compare all MEDs | 453 | 3,169 |
| that, and hide MEDs above 0 from other makes | 176 | 4,419 |
| that, and hide all MEDs from clients only | 23 | 7,279 |
| that, and only reflectors hide them | 3 | 7,617 |
| **that, and all that compare hide them** | **0** | 7,681 |

Comparing all MEDs makes the decision an ordering. But a BIRD or FRR border still lets our route's lower MED knock out one of its own exits, and then offers another. To hide a MED is to send 4294967294, which knocks out nothing.
ADD-PATH would do too, but it advertises routes that are not installed, against promise 4.

**What it costs.** RFC 4456 §10 says that a reflector SHOULD NOT change the MED, because of loops, and the model agrees that there is a price. It is paid even where no neighbor sends a MED, since another make then prefers
a route that has not passed a Kestrel.

| of 20,000 networks without any MED | standard: cycles, loops | built: cycles, loops |
| --- | --- | --- |
| only Kestrels reflect, at random places (`random clients reflectors nomed`) | 680, 57 | 680, 61 |
| other makes reflect too, and there are no costs (`none any reflectors nomed`) | 0, 0 | 14, 0 |

The guess that hiding only MEDs above 0 would avoid this for free was half right: it changes neither row, but leaves 176 cycles above. So the manual says to set `med = "standard"` while other makes reflect.

**Who compares.** A full mesh always settles, and comparing there would only move traffic. So a reflector says that it is one, in capability 240, which has nothing to do with catalogs. The other Kestrels send the capability too, since the reflector
must know from whom to hide MEDs. A router compares all MEDs while it has clients, or an established session on which either end said that it reflects. No timer or memory is involved.

- When a client loses its last reflector, it decides its table again. Remembering the reflector would spare that, but the result would then depend on history.
- `reflector_client` has always changed without a reset. So a router that gains its first client by a reload hides MEDs on its older sessions, whose other ends cannot know of it.

**Tests.** `tests/system/test_meds.py` has two reflectors with a Kestrel, an FRR and two BIRD borders, twelve providers and 300 prefixes, in three arrangements. Version 0.3 had not settled after 60 s in any.
The simulator's `--meds` holds the rule against the reference model under faults.
