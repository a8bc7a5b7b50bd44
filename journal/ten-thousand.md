# 10,000 daemons on 50 small machines

## The questions for many machines

1. Ordered repair has run only on one machine. What do 10,000 daemons on 50 two-core machines take with it, and where does their time go? Only the full size has 2,500 members, tunnels and stolen time together.
2. Which changes to turns, packets and rest help there? Ten machines with 200 daemons each answer that.
3. Do the 10,000 survive the loss of a machine during a cut?
4. How long does a member's cut take among 2,400 daemons on 100 machines, where the cores are half idle?
