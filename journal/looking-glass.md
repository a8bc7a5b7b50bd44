# The looking glass

## The problem

Members of an exchange expect to see why their route was rejected, in Alice-LG or IXP Manager. Our reasons were prose that named the server's files, and no command listed every offer.

## Codes

Offers do not store their rule, so a listing runs the policy again, as `explain` does. Each rule now carries a word beside its description.
Parsing the descriptions would have touched fewer files, and broken at the first rewording. `RS:1101:N` exists only in listings.
Tagging routes at import, as BIRD's configurations do, would cost every router memory, and could leak. `kestrel-lg` removes such tags that a member sent.

## The server

| option | verdict |
| --- | --- |
| inside `kestreld` | It would put a public HTTP parser beside the routing thread and its capabilities |
| cpp-httplib | Less code, but a new shared library, of which Debian 12 has only 0.11 |
| **Boost.Beast, in one file** | Chosen. Boost is there already. Each of 32 threads serves one request, so a slow client slows only its own listing |

## What the clients' sources showed

- Alice-LG ignores the status of a listing, and takes any JSON object without `routes` for an empty one. So errors are plain text, and long answers are chunked, so that one that is cut short fails.
- It fails without `api.Version` and `result_from_cache`, and wants paths, MEDs and preferences as strings. Its default format for short times has no time of day, so the manual sets one.
- IXP Manager's BIRD imports everything and tags what it filters. So there a session's routes include the rejected ones, and in birdwatcher's they do not.
- IXP Manager asks for `pb_0012_as64501`, whose number is a key of its database. `kestrel-members` does not give such names, so they are resolved by the AS.

Alice-LG's server was built from its source, less its GoBGP backend and its web pages, and run with the manual's settings. Status, neighbors, the three listings and the prefix search
were right. It leaves the server's own routes out of its search. IXP Manager was only read, and not run.

## Measured

Seconds, one run each, on three cores of a very busy machine. The large table has a million offers, six to an attribute set, and a tenth of them rejected.

| request | 18 offers | a million |
| --- | --- | --- |
| sessions; a small member's routes | 0.001; 0.007 | 0.001; 0.004 |
| not exported to a member | 0.001 | 0.28 |
| all accepted (294 MB); all rejected | 0.008; 0.001 | 2.8; 0.40 |
| a table that is refused as too long | | 0.02 |
| an IPv6 address with no route | 0.034 | 0.14 |

The daemon lists the million in 0.4 s, so the rest is translation and HTTP. Lines that differ only in their prefix are translated once.
The look-up tried each length in turn, and each try waited for a turn of the daemon. For a table it now asks for the installed route first, so that case takes one command in place of 129.
