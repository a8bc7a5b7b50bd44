"""When a border stops, a provider keeps the route of a customer that has a second link.

    customer - main --+-- reflector - provider
        +----- spare -+

`spare` offers its route only once it has heard the tag, so the provider may see that tag first.
"""

from harness import wire
from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


def test_the_provider_keeps_the_route(network: Network) -> None:
    reflector, main, spare = routers = [Kestrel(network) for _ in range(3)]
    for border in (main, spare):
        reflector.add_neighbor(border, None, reflector_client=True)
        border.add_neighbor(reflector, None)
    first, second = (Speaker(network, 64505).attach(it, "customer") for it in (main, spare))
    provider = Speaker(network, 64501).attach(reflector, "provider")
    for router in routers:
        router.start()
    for speaker, router in zip((provider, first, second), routers):
        speaker.connect(router)
        end_table(speaker)
    first.announce(PREFIX)
    wait_equal(spare.routes, {PREFIX: (64505,)})
    second.announce(PREFIX, path=[64505, 64505])
    wait_equal(lambda: spare.neighbor(second)["accepted"], 1)
    wait_equal(provider.routes, {PREFIX: (64500, 64505)})

    main.stop()

    wait_equal(provider.routes, {PREFIX: (64500, 64505, 64505)})
    assert provider.wait_route(PREFIX).value(wire.COMMUNITIES) is None
    assert not any(update.withdrawn for update in provider.session.updates)
