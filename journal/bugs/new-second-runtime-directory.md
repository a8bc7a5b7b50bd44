# A second `RuntimeDirectory=` broke `systemctl reload`

**Found by.** A model testing faults that other daemons have had.

**How it showed.** A drop-in added a folder for the control socket. The unit's `kestrelctl reload` then found no socket at the usual path.

**Cause.** systemd joins the folders with colons in `$RUNTIME_DIRECTORY`, which was read as one path.

**Fix.** The variable is split, and the link is made in the folder that has the usual name.

**Test.** `test_the_service_reloads_through_the_usual_socket_whatever_control_is` in `tests/system/test_installation.py`.

**Cost.** None measured.
