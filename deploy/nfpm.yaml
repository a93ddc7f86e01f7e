# deploy/build sets the variables. The package leaves out cairn-lab, which can lie.
name: cairn
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
maintainer: The Cairn authors
description: |
  network view for SDN controllers that stays right when some of them lie
  This package holds the controller, the mirror, cairnctl, and the agent for
  Open vSwitch and Linux routers. No service starts until you enable it.
depends: [systemd]
recommends: [iproute2]
umask: 0o022
contents:
  - { src: "${STAGE}/cairn", dst: /usr/bin/cairn, expand: true }
  - { src: "${STAGE}/cairnctl", dst: /usr/bin/cairnctl, expand: true }
  - { src: "${STAGE}/cairn-agent", dst: /usr/bin/cairn-agent, expand: true }
  - { src: "${STAGE}/bash/*", dst: /usr/share/bash-completion/completions/, expand: true }
  - { src: "${STAGE}/zsh/*", dst: /usr/share/zsh/vendor-completions/, expand: true }
  - { src: "${STAGE}/fish/*", dst: /usr/share/fish/vendor_completions.d/, expand: true }
  - { src: deploy/systemd/*.service, dst: /lib/systemd/system/ }
  - { src: deploy/systemd/hardening.conf, dst: /lib/systemd/system/cairn-controller.service.d/hardening.conf }
  - { src: deploy/systemd/hardening.conf, dst: /lib/systemd/system/cairn-mirror.service.d/hardening.conf }
  - { src: deploy/systemd/hardening.conf, dst: /lib/systemd/system/cairn-agent.service.d/hardening.conf }
  - { src: deploy/systemd/hardening.conf, dst: /lib/systemd/system/cairn-router-agent.service.d/hardening.conf }
  - { src: deploy/systemd/packets.conf, dst: /lib/systemd/system/cairn-router-agent.service.d/packets.conf }
  - { src: deploy/systemd/hardening.conf, dst: /lib/systemd/system/cairn-shield.service.d/hardening.conf }
  - { src: deploy/systemd/shield.conf, dst: /lib/systemd/system/cairn-shield.service.d/shield.conf }
  - { src: deploy/systemd/shield.conf, dst: /lib/systemd/system/cairn-agent.service.d/shield.conf }
  - { src: deploy/cable-filters, dst: /usr/lib/cairn/cable-filters, file_info: { mode: 0o755 } }
  - { src: deploy/systemd/sysusers.conf, dst: /usr/lib/sysusers.d/cairn.conf }
  - { src: deploy/systemd/tmpfiles.conf, dst: /usr/lib/tmpfiles.d/cairn.conf }
  - { src: deploy/needrestart.conf, dst: /etc/needrestart/conf.d/cairn.conf, type: config }
  - { src: deploy/alerts.yml, dst: /usr/share/cairn/alerts.yml }
  - { src: deploy/dashboard.json, dst: /usr/share/cairn/dashboard.json }
  - { src: proto/cairn/v1/*.proto, dst: /usr/share/cairn/proto/cairn/v1/ }
  - { src: ../../cairn/proto, dst: /usr/share/doc/cairn/proto, type: symlink }
  - { src: "${STAGE}/doc", dst: /usr/share/doc/cairn, type: tree, expand: true }
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
