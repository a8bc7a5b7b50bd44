"""How soon a cut link is out of use and back, and how rarely a working one is suspected."""
