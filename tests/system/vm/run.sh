#!/bin/bash
# Runs pytest with these arguments on Debian's newest kernel, in QEMU. The guest has no network
# device, and sees this host's files read-only. The kernel, and a BIRD with TCP-AO, are unpacked
# into the build folder, and nothing is installed.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../../..")
export KESTREL_BUILD=${KESTREL_BUILD:-$repository/build}
mkdir -p "$KESTREL_BUILD/vm" && cd "$KESTREL_BUILD/vm"

to_boot="9pnet_virtio 9p"
to_test="veth bridge dummy vrf bonding 8021q ip_gre ip6_gre vxlan wireguard cmac sch_netem"

unpack() {
  local mirror modules
  # shellcheck disable=SC2016  # apt's own variable
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
  rm -rf apt root && mkdir -p apt/{lists/partial,cache,none,debs} root/{bin,host,proc} bird/bin
  for suite in trixie trixie-backports; do
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"
  done >apt/sources.list
  local own=(-o Dir::Etc::SourceList="$PWD/apt/sources.list" -o Dir::Etc::SourceParts="$PWD/apt/none"
    -o Dir::State::Lists="$PWD/apt/lists" -o Dir::Cache="$PWD/apt/cache" --quiet=2)
  apt-get "${own[@]}" update
  modules=$(apt-cache "${own[@]}" pkgnames linux-modules- | grep 'deb13-amd64$' | sort -V | tail -1)
  (cd apt/debs && apt-get "${own[@]}" download "$modules" "${modules/modules/binary}" bird2 libc6 \
    libssh-4 libreadline8t64 libtinfo6 libssl3t64 zlib1g libzstd1 libgssapi-krb5-2 libkrb5-3 \
    libk5crypto3 libcom-err2 libkrb5support0 libkeyutils1)
  for deb in apt/debs/*.deb; do
    case $deb in */linux-*) dpkg-deb -x "$deb" apt/kernel ;; *) dpkg-deb -x "$deb" bird ;; esac
  done
  local libraries=$PWD/bird/usr/lib/x86_64-linux-gnu version=${modules#linux-modules-}
  for program in bird birdc; do
    printf '#!/bin/sh\nexec %s --library-path %s %s "$@"\n' "$libraries/ld-linux-x86-64.so.2" \
      "$libraries" "$PWD/bird/usr/sbin/$program" >bird/bin/$program
  done
  chmod +x bird/bin/*
  /sbin/depmod --basedir apt/kernel/usr "$version" 2>/dev/null  # it warns of absent lists
  # shellcheck disable=SC2086  # lists of words
  /sbin/modprobe --dirname apt/kernel/usr --set-version "$version" --ignore-install --show-depends \
    --all $to_boot $to_test | awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | cat -n |
    while read -r number module; do xzcat "$module" >"root/$((100 + number)).ko"; done
  cp /bin/busybox root/bin/
  mv "apt/kernel/usr/lib/modules/$version/vmlinuz" .
  rm -rf apt
}
[[ -f vmlinuz ]] || unpack

cat >root/init <<'EOF'
#!/bin/busybox sh
for module in /*.ko; do /bin/busybox insmod $module; done
/bin/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
for kind in proc:proc sysfs:sys devtmpfs:dev tmpfs:run cgroup2:sys/fs/cgroup; do
  /bin/busybox mount -t ${kind%:*} guest /host/${kind#*:}
done
/bin/busybox mkdir /host/dev/shm
/bin/busybox cp /tests /host/run
exec /bin/busybox switch_root /host /bin/bash /run/tests
EOF
cat >root/tests <<EOF
cd ${repository@Q}
export PATH=${PWD@Q}/bird/bin:/usr/sbin:/usr/bin TMPDIR=/run KESTREL_IN_VM=1
export KESTREL_BUILD=${KESTREL_BUILD@Q} KESTREL_PATIENCE=${KESTREL_PATIENCE:-60}
uname --kernel-name --kernel-release
/usr/bin/python3 -m pytest -p no:cacheprovider --color=no ${*@Q} && echo "All passed in the guest."
/bin/busybox poweroff -f
EOF
chmod +x root/init
(cd root && find . | cpio --quiet --create --format=newc) >initrd
qemu-system-x86_64 -accel tcg -smp 2 -m 2048 -nic none -no-reboot \
  -display none -serial stdio -kernel vmlinuz -initrd initrd \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  -append 'console=ttyS0 quiet panic=-1 mitigations=off' </dev/null | tee console
grep --quiet '^All passed in the guest' console
