-- Shows Kestrel's catalogs (docs/catalogs.md) in Wireshark and tshark:
--
--   tshark -X lua_script:catalogs.lua -r bgp.pcap -O bgp,kcat
--
-- It frames the messages on TCP port 179, and hands all but type 240 to Wireshark's BGP dissector.

local kcat = Proto("kcat", "Kestrel Catalogs")
local bgp = Dissector.get("bgp")
local tcp_stream = Field.new("tcp.stream")

local HEADER_SIZE, OPEN, UPDATE, CATALOGS = 19, 1, 2, 240
local MARKER = string.rep("\255", 16)
local MOST_ENTRIES, BLOCK_SIZE, LONGEST_LABEL = 4096, 64, 32
local TAIL_MARK, LONGEST_TAIL = 0xffffffff, 32
local kinds = { "NAME", "WANT", "BODY", "HAVE", "REFUSE", "FORGET", "PATH", "ANNOUNCE", "WITHDRAW",
                "BLAME", "ASK", "ANSWER", "WAIT", "SYNC", "SYNCED", "ASK_ROUTE", "ANSWER_ROUTE", "LOSS",
                "MARKER" }
local stages = { [0] = "below", "spares below", "up", "above", "spares above", "down", "done" }
local THESE, ALL_BUT, WORDS = 0, 1, 2
local forms = { [THESE] = "these entries", [ALL_BUT] = "all entries but these", [WORDS] = "words" }
local families = { "IPv4", "IPv6" }

local fields = {
  version = ProtoField.uint8("kcat.version", "Version"),
  features = ProtoField.uint16("kcat.features", "Features", base.HEX),
  kind = ProtoField.uint8("kcat.kind", "Record", base.DEC, kinds),
  number = ProtoField.uint16("kcat.number", "Number"),
  serial = ProtoField.uint16("kcat.serial", "Serial"),
  family = ProtoField.uint8("kcat.family", "Family", base.DEC, families),
  count = ProtoField.uint16("kcat.count", "Count of entries"),
  digest = ProtoField.bytes("kcat.digest", "Digest"),
  form = ProtoField.uint16("kcat.form", "Form of the set", base.DEC, forms, 0xc000),
  prefix = ProtoField.string("kcat.prefix", "Prefix"),
  label = ProtoField.string("kcat.label", "Label"),
  path = ProtoField.uint16("kcat.path", "Path"),
  path_frame = ProtoField.framenum("kcat.path_frame", "The path is defined in frame"),
  specimen = ProtoField.none("kcat.specimen", "Specimen"),
  asn = ProtoField.uint32("kcat.asn", "AS to which a link was lost"),
  several = ProtoField.bool("kcat.several", "Links to several ASes were lost", 8, nil, 1),
  time = ProtoField.uint16("kcat.time", "Milliseconds for which that holds"),
  distance = ProtoField.uint16("kcat.distance", "Distance from the origin"),
  identity = ProtoField.uint32("kcat.identity", "Identity", base.HEX),
  reporter = ProtoField.uint32("kcat.reporter", "AS that lost the link"),
  hops = ProtoField.uint8("kcat.hops", "Times that it may be passed on", base.DEC, nil, 0x7f),
  other_provider = ProtoField.uint8("kcat.other_provider", "Has another provider", base.DEC, nil, 0x80),
  stage = ProtoField.uint8("kcat.stage", "First unfinished stage", base.DEC, stages),
  crossed = ProtoField.uint8("kcat.crossed", "ASes that the wave has crossed"),
  losses = ProtoField.bool("kcat.losses", "The wave began with a loss", 8, nil, 1),
  abstains = ProtoField.bool("kcat.abstains", "The sender orders nothing", 8, nil, 2),
  outside = ProtoField.bool("kcat.outside", "The routes that follow are no part of the wave", 8, nil, 4),
}
kcat.fields = fields
local malformed = ProtoExpert.new("kcat.malformed", "Malformed message about catalogs",
                                  expert.group.MALFORMED, expert.severity.ERROR)
kcat.experts = { malformed }

-- Names and paths go by direction, then by number. Each links to the one before it, as packets are
-- dissected again in any order. Bodies go by digest, since a body from one session serves all.
local numbers, bodies = {}, {}
function kcat.init() numbers, bodies = {}, {} end

local function numbers_given_by(address, port)
  local direction = string.format("%s %s %d", tcp_stream().value, address, port)
  numbers[direction] = numbers[direction] or { names = {}, paths = {} }
  return numbers[direction]
end

local function bind(given, number, pinfo, meaning)
  if pinfo.visited then return end
  meaning.frame, meaning.earlier = pinfo.number, given[number:uint()]
  given[number:uint()] = meaning
end

local function meaning_at(given, number, pinfo)
  local meaning = given[number:uint()]
  while meaning and meaning.frame > pinfo.number do meaning = meaning.earlier end
  return meaning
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

-- The set bits of 8 bytes, from the lowest.
local function bits_in(word)
  local bits = {}
  for byte = 0, 7 do
    local value = word(7 - byte, 1):uint()
    for bit = 0, 7 do bits[8 * byte + bit] = math.floor(value / 2 ^ bit) % 2 == 1 end
  end
  return bits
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
  require_that(count <= LONGEST_LABEL + 1 + LONGEST_TAIL, "a label is too long")
  local words, is_in_tail = {}, false
  for i = 1, count do
    local word = body.take(4)
    if is_in_tail then
      words[i] = word:uint()
    elseif word:uint() == TAIL_MARK then
      words[i], is_in_tail = "tail", true
    else
      words[i] = word(0, 2):uint() .. ":" .. word(2, 2):uint()
    end
  end
  return table.concat(words, " ")
end

local function show_entry(tree, range, number, entry, with_label)
  local item = tree:add(fields.prefix, range, entry.prefix):append_text(" (entry " .. number .. ")")
  if with_label and entry.label ~= "" then item:add(fields.label, range, entry.label) end
  return item
end

local function read_shape(body, tree)
  local family, count = body.take(1), body.take(2)
  tree:add(fields.family, family)
  tree:add(fields.count, count)
  require_that(families[family:uint()], "the family is unknown")
  require_that(count:uint() >= 1 and count:uint() <= MOST_ENTRIES, "the count is out of range")
  return family:uint(), count:uint()
end

local function read_entries(body, tree)
  local family, count = read_shape(body, tree)
  local entries = {}
  for first = 0, count - 1, BLOCK_SIZE do
    local last = math.min(first + BLOCK_SIZE, count) - 1
    local starts, ranges, label = bits_in(body.take(8)), {}, ""
    for number = first, last do
      entries[number] = {}
      entries[number].prefix, ranges[number] = read_prefix(body, family)
    end
    for number = first, last do
      if starts[number - first] then label = read_label(body) end
      entries[number].label = label
      show_entry(tree, ranges[number], number, entries[number], true)
    end
  end
  require_that(body.done(), "bytes follow the last block")
  return entries
end

-- A capture may lack the name, or the body: that is sent only to a router that does not have it.
local function read_set(body, tree, name, with_labels)
  local head = body.take(2)
  tree:add(fields.form, head)
  local form, count = math.floor(head:uint() / 0x4000), head:uint() % 0x4000
  require_that(forms[form], "the set's form is unknown")
  local listed = {}
  for item = 0, count - 1 do
    if form == WORDS then
      for bit, is_set in pairs(bits_in(body.take(8))) do listed[BLOCK_SIZE * item + bit] = is_set end
    else
      listed[body.take(2):uint()] = true
    end
  end
  local entries = name and bodies[name.digest]
  if not entries then return tree:add("The catalog's body was not captured"):set_generated() end
  for number = 0, #entries do
    if (listed[number] or false) ~= (form == ALL_BUT) then
      show_entry(tree, head, number, entries[number], with_labels):set_generated()
    end
  end
end

local function read_path(body, pinfo, tree, paths)
  local number, length = body.take(2), body.take(2):uint()
  local item = tree:add(fields.path, number)
  bind(paths, number, pinfo, { is_free = length == 0 })
  if length == 0 then return item:append_text(" (freed)") end
  local specimen = body.take(length)
  local header = string.format("%s%04x%02x", ("ff"):rep(16), HEADER_SIZE + length, UPDATE)
  local update = ByteArray.new(header) .. specimen:bytes()
  bgp:call(update:tvb("Specimen"), pinfo, tree:add(fields.specimen, specimen))
end

local function read_path_number(body, pinfo, tree, paths)
  local number = body.take(2)
  tree:add(fields.path, number)
  local path = meaning_at(paths, number, pinfo)
  if path and not path.is_free then tree:add(fields.path_frame, path.frame):set_generated() end
end

local function read_name(body, tree)
  tree:add(fields.serial, body.take(2))
  read_shape(body, tree)
  local digest = body.take(32)
  tree:add(fields.digest, digest)
  return { digest = digest:bytes():tohex() }
end

local function read_example(body, tree)
  tree:add(fields.serial, body.take(2))
  tree:add(fields.distance, body.take(2))
  local family = body.take(1)
  tree:add(fields.family, family)
  require_that(families[family:uint()], "the family is unknown")
  local prefix, range = read_prefix(body, family:uint())
  tree:add(fields.prefix, range, prefix)
end

local function read_record(kind, body, pinfo, tree)
  local given = kind == "ASK" and numbers_given_by(pinfo.dst, pinfo.dst_port)
                or numbers_given_by(pinfo.src, pinfo.src_port)
  if kind == "PATH" then return read_path(body, pinfo, tree, given.paths) end
  if kind == "ASK" or kind == "ANSWER" or kind == "WAIT" then
    return read_path_number(body, pinfo, tree, given.paths)
  end
  if kind == "SYNC" or kind == "SYNCED" or kind == "ANSWER_ROUTE" then
    return tree:add(fields.serial, body.take(2))
  end
  if kind == "ASK_ROUTE" then return read_example(body, tree) end
  if kind == "MARKER" then
    tree:add(fields.stage, body.take(1))
    tree:add(fields.crossed, body.take(1))
    local flags = body.take(1)
    tree:add(fields.losses, flags)
    tree:add(fields.abstains, flags)
    return tree:add(fields.outside, flags)
  end
  if kind == "LOSS" then
    tree:add(fields.identity, body.take(4))
    tree:add(fields.reporter, body.take(4))
    tree:add(fields.asn, body.take(4))
    local last = body.take(1)
    tree:add(fields.other_provider, last)
    return tree:add(fields.hops, last)
  end
  if kind == "BLAME" then
    tree:add(fields.asn, body.take(4))
    tree:add(fields.several, body.take(1))
    return tree:add(fields.time, body.take(2))
  end
  local number = body.take(2)
  tree:add(fields.number, number)
  local name = meaning_at(given.names, number, pinfo)
  if kind == "NAME" then
    bind(given.names, number, pinfo, read_name(body, tree))
  elseif kind == "WANT" or kind == "HAVE" or kind == "REFUSE" then
    tree:add(fields.serial, body.take(2))
  elseif kind == "BODY" then
    local entries = read_entries(reader(body.take_counted(2)), tree)
    if name then bodies[name.digest] = entries end
  elseif kind ~= "FORGET" then
    if kind == "ANNOUNCE" then read_path_number(body, pinfo, tree, given.paths) end
    read_set(body, tree, name, kind == "ANNOUNCE")
  end
end

local function read_message(message, pinfo, tree)
  local body = reader(message())
  body.take(HEADER_SIZE)
  local summary, is_in_summary = {}, {}
  repeat
    local code = body.take(1)
    local item, kind = tree:add(fields.kind, code), kinds[code:uint()]
    require_that(kind, "the kind is unknown")
    read_record(kind, body, pinfo, item)
    if not is_in_summary[kind] then summary[#summary + 1], is_in_summary[kind] = kind, true end
  until body.done()
  pinfo.cols.info:set(table.concat(summary, ",") .. " Message")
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
      if code == 239 and value:len() == 5 and value:string() == "KRGP\3" then
        local item = tree:add(kcat, value):append_text(" - Capability")
        item:add(fields.version, value(4, 1))
      elseif code == 239 and value:len() >= 6 and value(0, 4):string() == "KRFT" then
        tree:add(kcat, value):append_text(" - Features"):add(fields.features, value(4, 2))
      end
    end
  end
end

local function dissect_message(message, pinfo, tree)
  local message_type = message(HEADER_SIZE - 1, 1):uint()
  if message_type == CATALOGS then
    pinfo.cols.protocol = "BGP"
    local item = tree:add(kcat, message())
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

function kcat.dissector(stream, pinfo, tree)
  local start = stream:raw(0, math.min(stream:len(), #MARKER))
  -- A capture may begin inside a message, and BGP's dissector looks for the next one.
  if start ~= MARKER:sub(1, #start) then return bgp:call(stream, pinfo, tree) end
  pinfo.cols.info:clear()
  dissect_tcp_pdus(stream, tree, HEADER_SIZE, message_length, dissect_message)
  return stream:len()
end

DissectorTable.get("tcp.port"):add(179, kcat)
