#!/bin/bash
# kernel.sh FOLDER COMMAND...: runs a command as root under Debian's kernel, in software emulation, and exits as it did.
# There the trials use the kernel's datapath. The guest has no network. It sees this machine's /usr, read-only, and FOLDER,
# in which the command starts. The first call fetches the kernel into FOLDER.
# Needs Debian's qemu-system-x86, busybox-static, cpio and kmod.
set -euo pipefail
folder=$(realpath -m "$1")
kernel=$folder/kernel
shift

build() (
	mkdir -p "$kernel"/root/{usr,proc,sys,dev,tmp,run,var,etc,modules}
	cd "$kernel"
	apt-get -qq download "$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ { print $2 }')"
	dpkg -x ./*.deb .
	rm ./*.deb
	version=$(ls lib/modules)
	depmod -b . "$version"
	cp /bin/busybox root/
	cp -a /etc/{alternatives,passwd,group,ld.so.cache} root/etc/
	for name in bin sbin lib lib64; do ln -sfn "usr/$name" "root/$name"; done
	order=100
	for module in $(modprobe -a -d . -S "$version" --show-depends virtio_pci 9pnet_virtio 9p | awk '!seen[$2]++ { print $2 }'); do
		cp "$module" "root/modules/$((order++)).ko"
	done
	cat > root/init <<-END
		#!/busybox sh
		/busybox mount -t proc proc /proc
		/busybox mount -t sysfs sys /sys
		/busybox mount -t devtmpfs dev /dev
		/busybox ln -s /proc/self/fd /dev/fd
		for module in /modules/*; do /busybox insmod \$module; done
		/busybox mkdir -p "$folder"
		/busybox mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000,ro,cache=loose usr /usr
		/busybox mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000,cache=mmap folder "$folder"
		export PATH=/usr/sbin:/usr/bin HOME=/tmp CAIRN_DATAPATH=system
		/usr/sbin/modprobe -a -d "$kernel" openvswitch veth mpls_gso tun bridge nf_tables nft_meta_bridge 8021q bonding macvlan vxlan sch_ingress cls_bpf
		ip link set lo up
		cd "$folder"
		bash "$kernel/command"
		echo \$? > "$kernel/status"
		/busybox sync
		/busybox poweroff -f
	END
	chmod +x root/init
	(cd root && find . | cpio -o -H newc --quiet) > initrd.new
	mv initrd.new initrd
)

[ -e "$kernel/initrd" ] || build
printf '%q ' "$@" > "$kernel/command"
echo 1 > "$kernel/status"
qemu-system-x86_64 -accel tcg,thread=multi -cpu max -smp "$(nproc)" -m 4096 -nic none -display none -serial stdio -no-reboot \
	-kernel "$kernel"/boot/vmlinuz-* -initrd "$kernel/initrd" -append 'console=ttyS0 quiet panic=-1 mitigations=off' \
	-virtfs local,path=/usr,mount_tag=usr,security_model=none,readonly=on \
	-virtfs "local,path=$folder,mount_tag=folder,security_model=none" < /dev/null
exit "$(cat "$kernel/status")"
