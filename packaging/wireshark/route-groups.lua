-- Shows Kestrel's route groups (docs/route-groups.md) in Wireshark and tshark:
--
--   tshark -X lua_script:route-groups.lua -r bgp.pcap -O bgp,krg
--
-- It frames the messages on TCP port 179, and hands all but type 240 to Wireshark's BGP dissector.

local krg = Proto("krg", "Kestrel Route Groups")
local bgp = Dissector.get("bgp")
local tcp_stream = Field.new("tcp.stream")

local HEADER_SIZE, OPEN, UPDATE, GROUPS = 19, 1, 2, 240
local MARKER = string.rep("\255", 16)
local LAST_GROUP, LONGEST_LABEL = 524287, 32
local kinds = { "DEFINE", "ANNOUNCE", "WITHDRAW", "FORGET" }
local families = { "IPv4", "IPv6" }

local fields = {
  version = ProtoField.uint8("krg.version", "Version"),
  limit = ProtoField.uint32("krg.limit", "Limit of places"),
  kind = ProtoField.uint8("krg.kind", "Kind", base.DEC, kinds),
  group = ProtoField.uint32("krg.group", "Group"),
  mask = ProtoField.uint64("krg.mask", "Mask", base.HEX),
  family = ProtoField.uint8("krg.family", "Family", base.DEC, families),
  starts = ProtoField.uint64("krg.starts", "Label starts", base.HEX),
  prefix = ProtoField.string("krg.prefix", "Prefix"),
  label = ProtoField.string("krg.label", "Label"),
  with_labels = ProtoField.bool("krg.with_labels", "With labels", 8, nil, 1),
  specimen = ProtoField.none("krg.specimen", "Specimen"),
}
krg.fields = fields
local malformed = ProtoExpert.new("krg.malformed", "Malformed route groups message",
                                  expert.group.MALFORMED, expert.severity.ERROR)
krg.experts = { malformed }

-- By direction, then by place. Each definition links to the one before it, as packets are
-- dissected again in any order.
local definitions = {}
function krg.init() definitions = {} end

local function definitions_of(pinfo)
  local direction = string.format("%s %s %d", tcp_stream().value, pinfo.src, pinfo.src_port)
  definitions[direction] = definitions[direction] or {}
  return definitions[direction]
end

local function require_that(holds, otherwise)
  if not holds then error(otherwise, 0) end
end

local function reader(range)
  local offset = 0
  local self = {}
  function self.done() return offset == range:len() end
  function self.take(size)
    require_that(offset + size <= range:len(), "a field overruns its container")
    offset = offset + size
    return range(offset - size, size)
  end
  -- A field whose length precedes it in that many bytes.
  function self.take_counted(size) return self.take(self.take(size):uint()) end
  return self
end

local function places_in(mask)
  local places = {}
  for byte = 0, 7 do
    local bits = mask(7 - byte, 1):uint()
    for bit = 0, 7 do
      if math.floor(bits / 2 ^ bit) % 2 == 1 then places[#places + 1] = 8 * byte + bit end
    end
  end
  return places
end

local function read_reference(body, tree)
  local group, mask = body.take(4), body.take(8)
  local item = tree:add(fields.group, group)
  item:add(fields.mask, mask)
  local places = places_in(mask)
  require_that(group:uint() <= LAST_GROUP, "the group's number is too high")
  require_that(#places > 0, "the mask is zero")
  return item, 64 * group:uint(), places, mask
end

local function read_prefix(prefixes, family)
  local size = family == 1 and 4 or 16
  local length = prefixes.take(1)
  require_that(length:uint() <= 8 * size, "a prefix is too long")
  local bytes = ByteArray.new(("00"):rep(size))
  for i = 0, math.ceil(length:uint() / 8) - 1 do bytes:set_index(i, prefixes.take(1):uint()) end
  local address
  if family == 1 then
    address = table.concat({ bytes:raw():byte(1, 4) }, ".")
  else
    address = tostring(Address.ipv6((bytes:tohex():gsub("....", "%0:"):sub(1, -2))))
  end
  return address .. "/" .. length:uint(), length
end

local function read_label(body)
  local count = body.take(1):uint()
  require_that(count <= LONGEST_LABEL, "a label has too many communities")
  local communities = {}
  for i = 1, count do communities[i] = body.take(2):uint() .. ":" .. body.take(2):uint() end
  return table.concat(communities, " ")
end

local function show_place(tree, range, place, prefix, label)
  local item = tree:add(fields.prefix, range, prefix):append_text(" (place " .. place .. ")")
  if label ~= "" then item:add(fields.label, range, label) end
  return item
end

local function read_definition(body, pinfo, tree)
  local item, first, places = read_reference(body, tree)
  local family, starts = body.take(1), body.take(8)
  item:add(fields.family, family)
  item:add(fields.starts, starts)
  require_that(families[family:uint()], "the family is unknown")
  local prefixes = reader(body.take_counted(2))
  local start_places, next_start, label = places_in(starts), 1, ""
  local known = definitions_of(pinfo)
  for _, place in ipairs(places) do
    if start_places[next_start] == place then
      label, next_start = read_label(body), next_start + 1
    end
    local prefix, range = read_prefix(prefixes, family:uint())
    show_place(item, range, place, prefix, label)
    if not pinfo.visited then
      known[first + place] =
        { prefix = prefix, label = label, frame = pinfo.number, earlier = known[first + place] }
    end
  end
  require_that(prefixes.done(), "there are more prefixes than places")
  require_that(next_start > #start_places, "a label starts outside its definition")
end

-- A capture that began after the session did lacks some definitions.
local function read_use(body, pinfo, tree, with_labels)
  local item, first, places, mask = read_reference(body, tree)
  local known = definitions_of(pinfo)
  for _, place in ipairs(places) do
    local found = known[first + place]
    while found and found.frame > pinfo.number do found = found.earlier end
    if found then
      show_place(item, mask, place, found.prefix, with_labels and found.label or "")
        :set_generated()
    else
      item:add("Place " .. place .. ", whose definition was not captured"):set_generated()
    end
  end
end

local function read_specimen(body, pinfo, tree)
  local specimen = body.take_counted(2)
  local header = string.format("%s%04x%02x", ("ff"):rep(16), HEADER_SIZE + specimen:len(), UPDATE)
  local update = ByteArray.new(header) .. specimen:bytes()
  bgp:call(update:tvb("Specimen"), pinfo, tree:add(fields.specimen, specimen))
end

local function read_message(message, pinfo, tree)
  local body = reader(message())
  body.take(HEADER_SIZE)
  local kind = body.take(1)
  tree:add(fields.kind, kind)
  local name = kinds[kind:uint()]
  require_that(name, "the kind is unknown")
  tree:append_text(" - " .. name)
  local with_labels = false
  if name == "ANNOUNCE" then
    local flags = body.take(1)
    tree:add(fields.with_labels, flags)
    require_that(flags:uint() <= 1, "a flag is unknown")
    with_labels = flags:uint() == 1
    read_specimen(body, pinfo, tree)
  end
  pinfo.cols.info:set(name .. " Message")
  local read_part = name == "DEFINE" and read_definition or read_use
  repeat read_part(body, pinfo, tree, with_labels) until body.done()
end

local function read_open(message, tree)
  local body = reader(message())
  body.take(HEADER_SIZE + 9)
  local parameters = reader(body.take_counted(1))
  while not parameters.done() do
    local is_capabilities = parameters.take(1):uint() == 2
    local capabilities = reader(parameters.take_counted(1))
    while is_capabilities and not capabilities.done() do
      local code, value = capabilities.take(1):uint(), capabilities.take_counted(1)
      if code == 239 and value:len() == 9 and value(0, 5):string() == "KRGP\1" then
        local item = tree:add(krg, value):append_text(" - Capability")
        item:add(fields.version, value(4, 1))
        item:add(fields.limit, value(5, 4))
      end
    end
  end
end

local function dissect_message(message, pinfo, tree)
  local message_type = message(HEADER_SIZE - 1, 1):uint()
  if message_type == GROUPS then
    pinfo.cols.protocol = "BGP"
    local item = tree:add(krg, message())
    local is_sound, complaint = pcall(read_message, message, pinfo, item)
    if not is_sound then item:add_proto_expert_info(malformed, complaint) end
  else
    bgp:call(message, pinfo, tree)
    if message_type == OPEN then pcall(read_open, message, tree) end -- BGP reports a bad one
  end
  pinfo.cols.info:append(" ")
  pinfo.cols.info:fence()
  return message:len()
end

local function message_length(stream, _, offset)
  return math.max(stream(offset + #MARKER, 2):uint(), HEADER_SIZE)
end

function krg.dissector(stream, pinfo, tree)
  local start = stream:raw(0, math.min(stream:len(), #MARKER))
  -- A capture may begin inside a message, and BGP's dissector looks for the next one.
  if start ~= MARKER:sub(1, #start) then return bgp:call(stream, pinfo, tree) end
  pinfo.cols.info:clear()
  dissect_tcp_pdus(stream, tree, HEADER_SIZE, message_length, dissect_message)
  return stream:len()
end

DissectorTable.get("tcp.port"):add(179, krg)
