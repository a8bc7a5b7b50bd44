// A throwaway model of one prefix in one AS. For each random AS it explores every order in which
// the routers can act, and looks for endless cycles and for forwarding loops at rest.
// usage: med_model COUNT COSTS(none|good|random) MAKES(all|clients|any) [SHAPE] [nomed] [lost] [extra] [late]
// lost: one or two sessions are down. extra: some clients also have plain sessions with others.
// late: the reflectors got their first clients by a reload, after half of the sessions had opened.
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <tuple>
#include <vector>
using namespace std;
constexpr int N = 8, WORST = 255;
enum Rel { NONE, MESH, MY_CLIENT, MY_REFLECTOR };
struct Ext { int at, as, med, id; };
struct Net { int n; Rel rel[N][N]; bool rr[N], ours[N]; int id[N], d[N][N], nh[N][N]; bool costs, older[N][N]; vector<Ext> ext; };
enum Out { KEEP, STRIP, HIGH };
enum Scope { ALL, DIRECT, EXTERNAL };
struct Rule { const char* name; bool no_meds=false, always=false, border=false, hops=false; Scope scope=ALL; Out to_client=KEEP, to_other=KEEP; bool short_list=false, one_exit=false; int mask=0; bool two_stage=false, told=false;
  // entry: what a router makes of its own eBGP routes' MEDs. passing: of those that it reflects.
  // adopts: a reflector treats the routes of another make's client as entering there.
  bool released=false; Out entry=KEEP, passing=KEEP; bool adopts=false, by_open=false;
  // These are for reflectors. blind: it compares no MED of an iBGP route. spares: it sends nothing to
  // a client that offers an eBGP route. group_best: it also sends each neighboring AS's best (RFC 7964).
  // apart: a client's route is not struck out by a MED (1), nor does it strike others out (2).
  // As 1, but only by another client's route (3), only if the client is adjacent (4), or either (5).
  bool blind=false, spares=false, group_best=false; int apart=0; };
struct Route { int8_t e=-1, from=-1; uint8_t med=0, list=0; bool operator==(const Route&) const = default; };
using State = array<Route, N>;
struct Less { bool operator()(const State& a, const State& b) const { return memcmp(&a, &b, sizeof a) < 0; } };

// With `told`, the rule holds only on a Kestrel that reflects, or has a session with one that does.
bool follows(const Net& t, const Rule& r, int u) {
  if (!t.ours[u] || !r.told || t.rr[u]) return t.ours[u];
  for (int v = 0; v < t.n; ++v) if (t.rel[u][v] != NONE && t.rr[v] && t.ours[v] && !(r.by_open && t.older[u][v])) return true;
  return false;
}

Route decide(const Net& t, const Rule& r, const State& s, int u) {
  Route c[24]; int k = 0;
  const bool me = follows(t, r, u);
  for (int e = 0; e < (int)t.ext.size(); ++e)
    if (t.ext[e].at == u) c[k++] = {int8_t(e), -1, uint8_t(r.no_meds ? 0 : t.ext[e].med), 0};
  if (me && r.two_stage && !t.rr[u] && k > 1) {  // the best external route is chosen first
    int win = -1;
    for (int i = 0; i < k; ++i) {
      bool beaten = false;
      for (int j = 0; j < k; ++j) beaten |= c[j].med < c[i].med && t.ext[c[i].e].as == t.ext[c[j].e].as;
      if (!beaten && (win < 0 || t.ext[c[i].e].id < t.ext[c[win].e].id)) win = i;
    }
    c[0] = c[win]; k = 1;
  }
  // Only the routes that enter at a reflector or its neighbors, so this suits one level of reflectors.
  for (int w = 0; r.group_best && w < t.n; ++w) {
    Route x = s[w]; if (w == u || x.e < 0 || x.from >= 0) continue;
    auto med = [&](int at) { return follows(t, r, at) ? 0 : s[at].med; };
    for (int v = 0; v < t.n; ++v) {
      if (!t.ours[v] || t.rel[v][w] == NONE || t.rel[v][u] == NONE || (t.rel[v][w] != MY_CLIENT && t.rel[v][u] != MY_CLIENT)) continue;
      bool beaten = false;
      for (int o = 0; o < t.n; ++o) beaten |= t.rel[v][o] != NONE && s[o].e >= 0 && s[o].from < 0 && t.ext[s[o].e].as == t.ext[x.e].as && pair{med(o), t.id[o]} < pair{med(w), t.id[w]};
      if (!beaten) { c[k++] = {x.e, int8_t(v), uint8_t(med(w)), uint8_t(1 << v)}; break; }
    }
  }
  for (int v = 0; v < t.n; ++v) {
    Route x = s[v];
    if (r.spares && t.ours[v] && t.rel[v][u] == MY_CLIENT && s[u].e >= 0 && s[u].from < 0) continue;
    if (t.rel[v][u] == NONE || x.e < 0 || x.from == u) continue;
    if (x.from >= 0) {
      if (t.rel[v][x.from] != MY_CLIENT && t.rel[v][u] != MY_CLIENT) continue;
      x.list |= 1 << v;
    }
    if (t.ext[x.e].at == u || (x.list >> u & 1)) continue;
    if (follows(t, r, v)) {
      if (r.border && x.from < 0) x.med = 0;
      const Out o = !t.rr[v] ? KEEP : t.rel[v][u] == MY_CLIENT ? r.to_client : r.to_other;
      if (!me && (r.mask == 3 || (r.mask == 4 && x.med) || (r.mask == 2 && t.rr[v]) || (r.mask == 1 && t.rel[v][u] == MY_CLIENT))) x.med = WORST;
      if (o != KEEP) x.med = o == STRIP ? 0 : WORST;
      if (r.released && (!t.ours[u] || (t.rr[v] && t.older[v][u]))) x.med = WORST;
      if (const Out p = x.from < 0 ? r.entry : r.passing; p != KEEP) x.med = p == STRIP ? 0 : WORST;
    }
    if (me && r.adopts && t.rel[u][v] == MY_CLIENT) x.med = r.entry == STRIP ? 0 : WORST;
    x.from = v; c[k++] = x;
  }
  auto hops = [&](Route x) { return x.from < 0 ? 0 : 1 + __builtin_popcount(x.list); };
  if (me && r.hops && k) {
    int least = 99; for (int i = 0; i < k; ++i) least = min(least, hops(c[i]));
    k = remove_if(c, c + k, [&](Route x) { return hops(x) > least; }) - c;
  }
  auto counts = [&](Route x) {
    if (!me) return true;
    if (r.border) return true;
    if (r.blind && t.rr[u]) return x.from < 0;
    if (!t.rr[u] || r.scope == ALL || x.from < 0) return true;
    return r.scope == DIRECT && x.list == 0 && !t.rr[x.from];
  };
  Route best; tuple<int,int,int,int,int,int> bk{};
  for (int i = 0; i < k; ++i) {
    bool beaten = false;
    for (int j = 0; j < k; ++j) {
      if (me && r.border && c[i].from < 0 && c[j].from >= 0) continue;  // RFC 4271 9.1.2.2 (c)
      if (me && r.border && c[i].from >= 0 && c[j].from < 0) continue;
      if (me && r.entry != KEEP && (c[i].from < 0) != (c[j].from < 0)) continue;
      auto of_client = [&](Route x) { return x.from >= 0 && t.rel[u][x.from] == MY_CLIENT; };
      auto enters_at_client = [&](Route x) { for (int n = 0; n < k; ++n) if (c[n].e == x.e && of_client(c[n])) return true; return false; };
      const bool adjacent = t.nh[u][t.ext[c[i].e].at] == t.ext[c[i].e].at;
      const bool is_case = r.apart <= 2 || (r.apart != 3 && adjacent) || (r.apart != 4 && enters_at_client(c[j]));
      if (me && r.apart && is_case && (of_client(c[i]) || (r.apart == 2 && of_client(c[j])))) continue;
      beaten |= counts(c[i]) && counts(c[j]) && c[j].med < c[i].med &&
                ((me && r.always && (!r.two_stage || t.rr[u])) || t.ext[c[i].e].as == t.ext[c[j].e].as);
    }
    if (beaten) continue;
    const Route x = c[i]; const Ext& e = t.ext[x.e];
    const bool mine = me && t.rr[u];
    tuple<int,int,int,int,int,int> key{x.from >= 0, mine && r.short_list ? hops(x) : 0, t.costs ? t.d[u][e.at] : 0,
              x.from < 0 ? e.id : t.id[e.at], hops(x), x.from < 0 ? 0 : t.id[x.from]};
    if (mine && r.one_exit) key = {t.id[e.at], hops(x), x.from < 0 ? e.id : t.id[x.from], 0, 0, 0};
    if (best.e < 0 || key < bk) best = x, bk = key;
  }
  return best;
}

struct Verdict { bool cycle=false, loop=false, against_med=false, hole=false; };
Verdict judge(const Net& t, const Rule& r) {
  map<State,int,Less> index; vector<State> states{State{}}; vector<array<int,N>> next; index[State{}] = 0;
  Verdict v;
  for (size_t i = 0; i < states.size(); ++i) {
    array<int,N> to{}; bool rest = true;
    for (int u = 0; u < t.n; ++u) {
      State s = states[i]; s[u] = decide(t, r, states[i], u);
      if (s[u] == states[i][u]) { to[u] = i; continue; }
      rest = false;
      auto [it, fresh] = index.try_emplace(s, states.size());
      if (fresh) states.push_back(s);
      to[u] = it->second;
    }
    next.push_back(to);
    if (!rest) continue;
    const State s = states[i];
    for (int u = 0; u < t.n; ++u) {
      int at = u, steps = 0;
      while (s[at].e >= 0 && s[at].from >= 0 && steps <= N) at = t.nh[at][t.ext[s[at].e].at], ++steps;
      if (steps > N) { v.loop = true; continue; }
      if (s[at].e < 0) { v.hole = true; continue; }
      for (const Ext& o : t.ext) v.against_med |= o.as == t.ext[s[at].e].as && o.med < t.ext[s[at].e].med;
    }
  }
  // A strongly connected set of states in which every router can act is a fair, endless cycle.
  const int m = states.size(); vector<int> low(m), num(m, -1), comp(m, -1), stack; int count = 0, comps = 0;
  vector<pair<int,int>> work{{0, 0}}; num[0] = low[0] = count++; stack.push_back(0);
  while (!work.empty()) {
    auto [a, u] = work.back();
    if (u < t.n) {
      ++work.back().second; const int b = next[a][u];
      if (num[b] < 0) num[b] = low[b] = count++, stack.push_back(b), work.push_back({b, 0});
      else if (comp[b] < 0) low[a] = min(low[a], num[b]);
      continue;
    }
    work.pop_back();
    if (!work.empty()) low[work.back().first] = min(low[work.back().first], low[a]);
    if (low[a] != num[a]) continue;
    vector<int> members;
    do members.push_back(stack.back()), comp[stack.back()] = comps, stack.pop_back(); while (members.back() != a);
    int acts = 0;
    for (int x : members) for (int w = 0; w < t.n; ++w) if (comp[next[x][w]] == comps) acts |= 1 << w;
    v.cycle |= members.size() > 1 && acts == (1 << t.n) - 1; ++comps;
  }
  // All routers in lockstep.
  State s{}; bool rest = false;
  for (int round = 0; round < 200 && !rest; ++round) {
    State z = s; for (int u = 0; u < t.n; ++u) z[u] = decide(t, r, s, u);
    rest = z == s; s = z;
  }
  v.cycle |= !rest;
  return v;
}

const char* SHAPES[] = {"one", "pair", "side", "hierarchy", "nonclients", "mesh"};
Net make(mt19937& g, const string& costs, const string& makes, int shape, bool meds) {
  auto R = [&](int a, int b) { return uniform_int_distribution(a, b)(g); };
  Net t{}; t.n = R(4, 7); t.costs = costs != "none";
  int parent[N]; fill(parent, parent + N, -1);
  auto client = [&](int r, int c) { t.rel[r][c] = MY_CLIENT; t.rel[c][r] = MY_REFLECTOR; t.rr[r] = true; if (parent[c] < 0) parent[c] = r; };
  auto mesh = [&](int k) { for (int a = 0; a < k; ++a) for (int b = 0; b < k; ++b) if (a != b) t.rel[a][b] = MESH; };
  if (shape == 0) for (int c = 1; c < t.n; ++c) client(0, c);
  if (shape == 1) { mesh(2); for (int c = 2; c < t.n; ++c) { int f = R(0, 1); client(f, c), client(1 - f, c); } }
  if (shape == 2) { int k = t.n >= 6 ? R(2, 3) : 2; mesh(k); for (int c = k; c < t.n; ++c) client(c < 2 * k ? c - k : R(0, k - 1), c); }
  if (shape == 3) { int k = R(1, 2); mesh(k); for (int c = k; c < t.n; ++c) client(c == k + 1 ? k : R(0, min(c - 1, k + 1)), c); }
  if (shape == 4) { int k = R(2, min(4, t.n - 1)); mesh(k); for (int c = k; c < t.n; ++c) client(R(0, min(1, k - 2)), c); }
  if (shape == 5) mesh(t.n);
  for (int a = 0; a < t.n; ++a) for (int b = 0; b < t.n; ++b) t.d[a][b] = a == b ? 0 : 1 << 28, t.nh[a][b] = b;
  auto link = [&](int a, int b, int w) { t.d[a][b] = t.d[b][a] = w * 1000 + R(0, 999); };
  if (costs == "random" || shape == 5) {
    int order[N]; for (int i = 0; i < t.n; ++i) order[i] = i; shuffle(order, order + t.n, g);
    for (int i = 1; i < t.n; ++i) link(order[i], order[R(0, i - 1)], R(1, 20));
    for (int x = R(0, 3); x > 0; --x) { int a = R(0, t.n - 1), b = R(0, t.n - 1); if (a != b) link(a, b, R(1, 20)); }
  } else {  // links follow the sessions, and each reflector is nearer to its own clients (RFC 4456 section 11)
    int depth[N];
    for (int a = 0; a < t.n; ++a) depth[a] = parent[a] < 0 ? 0 : depth[parent[a]] + 1;
    const int scale[] = {1000, 100, 10, 1, 1, 1, 1, 1};
    for (int a = 0; a < t.n; ++a) for (int b = 0; b < a; ++b) if (t.rel[a][b] != NONE) link(a, b, scale[depth[a]] * R(10, 30));
  }
  for (int k = 0; k < t.n; ++k) for (int a = 0; a < t.n; ++a) for (int b = 0; b < t.n; ++b)
    if (t.d[a][k] + t.d[k][b] < t.d[a][b]) t.d[a][b] = t.d[a][k] + t.d[k][b], t.nh[a][b] = t.nh[a][k];
  for (int i = 0; i < t.n; ++i) t.id[i] = i; shuffle(t.id, t.id + t.n, g);
  for (int i = 0; i < t.n; ++i) t.ours[i] = makes == "all" || (makes == "clients" && t.rr[i]) || R(0, 1);
  const int ases = R(2, 3); const bool on_reflectors = R(0, 2) == 0;
  for (int k = R(3, 7); k > 0; --k) {
    int at; do at = R(0, t.n - 1); while (t.rr[at] && !on_reflectors);
    const int med = 10 * R(0, 3);
    t.ext.push_back({at, R(1, ases), meds ? med : 0, R(0, 1 << 20)});
  }
  return t;
}

int main(int argc, char** argv) {
  const int count = atoi(argv[1]); const string costs = argv[2], makes = argv[3], shape = argc > 4 ? argv[4] : "reflectors";
  auto has = [&](const char* word) { return any_of(argv + min(argc, 5), argv + argc, [&](char* a) { return !strcmp(a, word); }); };
  const bool meds = !has("nomed");
  const vector<Rule> rules = {
    {"standard"},
    {.name="strip at our borders", .border=true},
    {.name="fewest hops before MED", .hops=true},
    {.name="always compare", .always=true},
    {.name="proposed", .always=true, .mask=3, .told=true},
    {.name="no hiding", .always=true, .told=true},
    {.name="hide only from clients", .always=true, .mask=1, .told=true},
    {.name="hide only at reflectors", .always=true, .mask=2, .told=true},
    {.name="hide only MEDs above 0", .always=true, .mask=4, .told=true},
    {.name="proposed, short list before cost", .always=true, .short_list=true, .mask=3, .told=true},
    {.name="as released", .always=true, .told=true, .released=true, .by_open=true},
    {.name="remove at entry (built)", .told=true, .entry=STRIP},
    {.name="that, told only by OPENs", .told=true, .entry=STRIP, .by_open=true},
    {.name="raise at entry", .told=true, .entry=HIGH},
    {.name="remove, also in reflecting", .told=true, .entry=STRIP, .passing=STRIP},
    {.name="raise, also in reflecting", .told=true, .entry=HIGH, .passing=HIGH},
    {.name="that, and on clients' routes", .told=true, .entry=HIGH, .passing=HIGH, .adopts=true},
    {.name="built, reflectors ignore MEDs", .told=true, .entry=STRIP, .blind=true},
    {.name="built, raised only for clients", .to_client=HIGH, .told=true, .entry=STRIP},
    {.name="built, offering clients spared", .told=true, .entry=STRIP, .spares=true},
    {.name="built, with RFC 7964", .told=true, .entry=STRIP, .group_best=true},
    {.name="built, removed from clients", .told=true, .entry=STRIP, .adopts=true},
    {.name="built, clients' routes immune", .told=true, .entry=STRIP, .apart=1},
    {.name="built, clients' routes apart", .told=true, .entry=STRIP, .apart=2},
    {.name="immune only among clients", .told=true, .entry=STRIP, .apart=3},
    {.name="immune only if adjacent", .told=true, .entry=STRIP, .apart=4},
    {.name="immune if either", .told=true, .entry=STRIP, .apart=5},
  };
  vector<array<int,7>> sum(rules.size()); mt19937 g(1);
  for (int i = 0; i < count; ++i) {
    int s = i % 5; for (int k = 0; k < 6; ++k) if (shape == SHAPES[k]) s = k;
    Net t = make(g, costs, makes, s, meds);
    vector<pair<int,int>> sessions;
    for (int a = 0; a < t.n; ++a) for (int b = 0; b < a; ++b) {
      if (has("extra") && t.rel[a][b] == NONE && g() % 2) t.rel[a][b] = t.rel[b][a] = MESH;
      if (has("late")) t.older[a][b] = t.older[b][a] = g() % 2;
      if (t.rel[a][b] != NONE) sessions.push_back({a, b});
    }
    for (int k = has("lost") ? 1 + g() % 2 : 0; k > 0; --k) {
      const auto [a, b] = sessions[g() % sessions.size()];
      t.rel[a][b] = t.rel[b][a] = NONE;
    }
    // Reflectors and lost sessions make cycles and loops without any MED, which no rule for MEDs can end.
    // So a fault is the rule's own only if standard routers have none, both with the MEDs and without
    // those that Kestrels beside a reflector receive.
    Net bare = t;
    erase_if(bare.ext, [&](const Ext& e) {
      return follows(t, {.name="", .told=true}, e.at) &&
             any_of(t.ext.begin(), t.ext.end(), [&](const Ext& o) { return o.at == e.at && o.as == e.as && o.med < e.med; });
    });
    for (Ext& e : bare.ext) if (follows(t, {.name="", .told=true}, e.at)) e.med = 0;
    const Verdict without = judge(bare, rules[0]);
    Verdict base;
    for (size_t k = 0; k < rules.size(); ++k) {
      const Verdict v = judge(t, rules[k]); if (k == 0) base = v;
      const bool was_fine = !base.cycle && !base.loop;
      sum[k][0] += v.cycle; sum[k][1] += v.loop; sum[k][2] += was_fine && v.cycle; sum[k][3] += was_fine && v.loop;
      sum[k][6] += was_fine && !without.cycle && !without.loop && (v.cycle || v.loop);
      sum[k][4] += v.against_med; sum[k][5] += v.hole;
    }
  }
  printf("%d networks, costs %s, Kestrel: %s, shape %s%s\n%-32s %7s %7s %9s %8s %11s %5s %5s\n", count, costs.c_str(), makes.c_str(), shape.c_str(), meds ? "" : ", no MEDs",
         "", "cycles", "loops", "newcycles", "newloops", "against MED", "holes", "own");
  for (size_t k = 0; k < rules.size(); ++k)
    printf("%-32s %7d %7d %9d %8d %11d %5d %5d\n", rules[k].name, sum[k][0], sum[k][1], sum[k][2], sum[k][3], sum[k][4], sum[k][5], sum[k][6]);
}
