# Prometheus alert rules for controllers that are scraped under the job name "cairn".
# A controller may lie in its own metrics, so the alerts about a whole cluster take the median, or count the controllers.
# It may also invent series and labels, even of "up", so every rule first cuts them down to one value for each cairn:member.
# What is scraped has a job, so recorded series are read with {job=""}.
# A counter with labels appears at its first count, which increase() does not see; "unless ... offset" does. If the scrape
# at that offset had failed, a count that had been seen before it is no news.
groups:
  - name: cairn
    rules:
      # A liar can make its own "up" vanish for minutes.
      - record: cairn:seen
        expr: group by (cluster, instance) (last_over_time(up{job="cairn"}[15m])) or group by (cluster, instance) ({__name__=~"cairn_.+", job="cairn"})
      # Where a target has no label "cluster", a liar can serve one. But no cluster that has a liar is smaller than four.
      - record: cairn:target
        expr: >
          cairn:seen{job=""} unless (
            cairn:seen{job="", cluster!=""} and on (instance) cairn:seen{job="", cluster=""} and on (cluster) count by (cluster) (cairn:seen{job=""}) < 4
          )
      # The cluster that a target with no such label names as its own, or last named.
      - record: cairn:named
        expr: >
          (topk by (instance) (1, group by (cluster_id, instance) (cairn_cluster_info{job="cairn", cluster="", cluster_id!=""})) or on (instance) cairn:named{job=""})
          and on (cluster, instance) cairn:target{job=""}
      # Four that name one cluster are set apart, if enough are left for another.
      - record: cairn:apart
        expr: >
          cairn:named{job=""} and on (cluster_id)
          (count by (cluster_id) (cairn:named{job=""}) >= 4) <= scalar(count(cairn:target{job="", cluster=""})) - 4
      # One series for each controller, whose labels "cluster" and "cluster_id" tell the clusters apart. If fewer than four
      # are left over once some are set apart, they may all be liars, and count nowhere.
      - record: cairn:member
        expr: >
          (cairn:apart{job=""} or on (cluster, instance) cairn:target{job=""})
          unless on (cluster, cluster_id) count(cairn:target{job="", cluster=""}) - count(cairn:apart{job=""}) < 4
      - record: cairn:controllers
        expr: count without (instance) (cairn:member{job=""})
      - record: cairn:may_lie
        expr: (cairn:controllers{job=""} - 1) / 3
      - record: cairn:scraped
        expr: count without (instance) (cairn:member{job=""} and on (cluster, instance) up{job="cairn"})
      - record: cairn:few_fresh
        expr: >
          (count without (instance) (cairn:member{job=""} and on (cluster, instance) cairn_fresh{job="cairn"} == 1) or 0 * cairn:scraped{job=""})
          < cairn:scraped{job=""} / 2
      # So many say that they are stale that the rest are no quorum.
      - record: cairn:many_stale
        expr: count without (instance) (cairn:member{job=""} and on (cluster, instance) cairn_fresh{job="cairn"} == 0) > cairn:controllers{job=""} / 3
      # All of a cluster's targets have gone, and not only been given a label.
      - record: cairn:vanished
        expr: >
          cairn:controllers{job=""} unless cairn:scraped{job=""}
          unless on (cluster, cluster_id) (cairn:member{job="", cluster=""} and on (instance) up{job="cairn"})
      - alert: CairnNoQuorum
        expr: cairn:few_fresh{job=""} and cairn:many_stale{job=""}
        for: 10s
        labels: {severity: page}
        annotations:
          summary: Most controllers refuse writes and tag reads stale.
          description: Run `cairnctl status` to see which controllers are missing, and why.
      - alert: CairnQuorumOutOfReach
        expr: (cairn:few_fresh{job=""} unless cairn:many_stale{job=""}) or cairn:vanished{job=""} or absent(up{job="cairn"})
        for: 10s
        labels: {severity: page}
        annotations:
          summary: No quorum answers here. Either the controllers are down, or this site is cut off from them.
          description: Run `cairnctl status` in another site before you begin any recovery.
      - alert: CairnNoSpareController
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_margin_controllers{job="cairn"})) <= 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: One more failure would stop writes.
          description: Run `cairnctl status` to see who is missing. Two controllers that are cut from each other count as one failure.
      - alert: CairnControllerConvicted
        expr: >
          count without (instance) (group by (cluster, instance, controller) (cairn_convicted{job="cairn"} == 1) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""})
          > on (cluster, cluster_id) group_left () cairn:may_lie{job=""}
        labels: {severity: page}
        annotations:
          summary: The log holds a proof that {{ $labels.controller }} lied.
          description: Read the proof with `cairnctl accusations`, and evict the controller.
      - alert: CairnControllersHalted
        expr: count without (instance) (cairn:member{job=""} and on (cluster, instance) (cairn_halted{job="cairn"} == 1)) > cairn:may_lie{job=""}
        labels: {severity: page}
        annotations:
          summary: Controllers hold proof that saved versions are missing from a log, and have stopped.
          description: Run `cairnctl status` for the proof. Keep every data folder as it is, and recover from those that hold what was saved.
      - alert: CairnVersionsLost
        expr: >
          count without (instance) (cairn:member{job=""} and on (cluster, instance) (
            max_over_time(cairn_outlived_total{job="cairn"}[1h]) > 0 unless cairn_outlived_total{job="cairn"} offset 1h > 0
            unless (cairn_outlived_total{job="cairn"} == last_over_time(cairn_outlived_total{job="cairn"}[7d] offset 1h) unless on (cluster, job, instance) scrape_samples_scraped offset 1h > 0)
          )) > cairn:may_lie{job=""}
        labels: {severity: page}
        annotations:
          summary: Controllers that a recovery gave up came back, and saved versions which the cluster lacks.
          description: Stop them, and back their folders up. Make again any change of the plan that `cairnctl plan export --backup` shows there.
      - alert: CairnSlowCommits
        expr: >
          count without (instance) (cairn:member{job=""} and on (cluster, instance) (rate(cairn_late_commits_total{job="cairn"}[2m]) > 0.01 * rate(cairn_commit_seconds_count{job="cairn"}[2m])))
          > cairn:may_lie{job=""}
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The 99th percentile of commits is over the plan's promise.
          description: More than f controllers say so. Look for slow disks, starved processors, packet loss, and more updates than the plan's rate.
      - alert: CairnControllerDown
        expr: min by (cluster, job, instance) (up{job="cairn"}) == 0 and on (cluster, instance) cairn:target{job=""}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: A controller stops on a disk error. The last line of its log gives the cause.
      - alert: CairnControllerUncounted
        expr: cairn:target{job=""} unless on (cluster, instance) cairn:member{job=""}
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} names none of the clusters that are scraped, so no cluster's alerts count it."
          description: Give each cluster's targets a label `cluster`.
      - alert: CairnControllerNotReady
        expr: min by (cluster, job, instance) (cairn_voting{job="cairn"} == 0 or cairn_fresh{job="cairn"} == 0) and on (cluster, instance) cairn:target{job=""}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not vote, or is stale."
          description: Its /readyz says why.
      - alert: CairnControllerCutOff
        expr: >
          min by (cluster, job, instance) (cairn_spare_controllers{job="cairn"}) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""}
          < on (cluster, cluster_id) group_left () quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_spare_controllers{job="cairn"}))
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} misses votes that other controllers get."
          description: Run `cairnctl status` to see which pairs are out of touch, and the margin that is left.
      - alert: CairnLeaderChurn
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (increase(cairn_term_changes_total{job="cairn"}[10m]))) > 10
        labels: {severity: ticket}
        annotations:
          summary: The leader has changed more than 10 times in 10 minutes.
          description: Look for slow disks, starved processors and packet loss between sites.
      - alert: CairnBadInputFromController
        expr: >
          count without (instance) (group by (cluster, instance, from) (
            increase(cairn_offences_total{job="cairn", from!="other"}[5m]) > 0
            or cairn_offences_total{job="cairn", from!="other"} unless cairn_offences_total{job="cairn"} offset 5m
            unless (cairn_offences_total{job="cairn"} == last_over_time(cairn_offences_total{job="cairn"}[7d] offset 5m) unless on (cluster, job, instance) scrape_samples_scraped offset 5m > 0)
          ) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""}) > on (cluster, cluster_id) group_left () cairn:may_lie{job=""}
        labels: {severity: ticket}
        annotations:
          summary: More controllers than may lie have refused bad input from {{ $labels.from }}.
          description: Treat it as compromised, even if `cairnctl accusations` has no proof.
      - alert: CairnQuarantinedLinks
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_quarantined_links{job="cairn"})) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Links are up against the plan, and carry no routes.
          description: Run `cairnctl links` to see which. Mend the cabling, or add them to the plan.
      - alert: CairnLinkDown
        expr: >
          count without (instance) (group by (cluster, instance, link) (cairn_link_down{job="cairn"}) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""})
          > on (cluster, cluster_id) group_left () cairn:may_lie{job=""}
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The link {{ $labels.link }} is down."
          description: "`cairnctl link` says which end reported it. Drain a link that is being worked on, and it raises no alert."
      - alert: CairnManyLinksDown
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_down_links{job="cairn"})) > 100
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} links are down, which is more than the alerts name."
          description: "`cairnctl links` lists them."
      - alert: CairnContestedSwitches
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_contested_switches{job="cairn"})) > 0
        labels: {severity: page}
        annotations:
          summary: Two agents hold one switch's key, so no route or service uses that switch.
          description: "`cairnctl status` names it. Find the thief or the cloned machine, and give the switch a new key."
      - alert: CairnPlanNotInForce
        expr: >
          quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_bypassing_services{job="cairn"})) > 0
          or quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_wrong_gates{job="cairn"})) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Switches that take no orders still have rules that the plan forbids, such as a path round a waypoint.
          description: "`cairnctl service status` and `cairnctl audit` name them. Start their agents, or unplug and revoke them."
      - alert: CairnServicesDown
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_services{job="cairn", state=~"down|unheard"})) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} services carry no traffic, or no switch vouches that they do."
          description: "`cairnctl service status` says which, and where each is broken. One that lacks only its customer's port is not counted."
      - alert: CairnUpgradeNotFinalized
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_services{job="cairn", state="unknown"})) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} services are neither watched nor repaired, since the upgrade is not finalized."
          description: "Finish the upgrade, or go back. `cairnctl upgrade status` says who is not ready."
      - alert: CairnNoFilter
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_unfiltered_waypoints{job="cairn"})) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} waypoints have lost their filter, and drop the traffic that policies send through them."
          description: "`cairnctl status` names them. Put their filters back."
      - alert: CairnForeignFlows
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_switch_faults{job="cairn", kind="foreign_flows"})) > 0
        labels: {severity: ticket}
        annotations:
          summary: Another program writes flows in Cairn's bridge, and they act until the agent undoes them.
          description: "`cairnctl links` names the switches. Stop that program."
      - alert: CairnHostOpen
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_switch_faults{job="cairn", kind="host_open"})) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Tenants' frames may reach a switch's own Linux, since its agent cannot keep that off the adopted ports.
          description: "`cairnctl links` names the switches. Their agents need nftables and CAP_NET_ADMIN."
      - alert: CairnSwitchFaults
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_switch_faults{job="cairn", kind=~"no_room|gate_shut|table_full"})) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Links take no services, or a switch has no room for its rules, so fewer ways are left for a repair.
          description: "`cairnctl links` names them, and says what to do."
      - alert: CairnServicesUnprotected
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_services{job="cairn", state="unprotected"})) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} services cross a link that has no backup ready, so a cut there would stop them until the controllers acted."
          description: "`cairnctl service status` names the links. Services on spurs, which can have no backup, are not counted."
      - alert: CairnOverbooked
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_overbooked_links{job="cairn"})) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} links carry more bandwidth than their capacity, after a failure."
          description: "`cairnctl links` names them. Mend the failure or add capacity, or else the latest services there stop after 30 s."
      - alert: CairnRelayedSwitches
        expr: max by (cluster, job, instance) (cairn_relayed_switches{job="cairn"}) > 0 and on (cluster, instance) cairn:target{job=""}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} says that switches have lost the management network, and report through their neighbours."
          description: They are served more slowly, and not at all if their neighbours lose it too. That controller's log names them.
      - alert: CairnSilentSwitches
        expr: quantile without (instance) (0.5, cairn:member{job=""} * on (cluster, instance) group_left () max by (cluster, instance) (cairn_silent_switches{job="cairn"})) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Switches have stopped reporting, so the view of their links and flows may be out of date.
          description: Run `cairnctl links` to see which, and the links that routes now avoid.
      - alert: CairnDrainEndsSoon
        expr: >
          count without (instance) (group by (cluster, instance, switch, port) (cairn_drain_remaining_seconds{job="cairn"} < 15 * 60) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""})
          > on (cluster, cluster_id) group_left () cairn:may_lie{job=""}
        labels: {severity: page}
        annotations:
          summary: "The drain of {{ $labels.switch }}{{ with $labels.port }} port {{ . }}{{ end }} ends within 15 minutes, and routes will then return to it."
          description: If the work is not done, extend it with `cairnctl drain`. `cairnctl status` gives its end and its reason.
      - alert: CairnSlowDisk
        expr: max by (cluster, job, instance) (histogram_quantile(0.99, rate(cairn_log_sync_seconds_bucket{job="cairn"}[5m]))) > 0.025 and on (cluster, instance) cairn:target{job=""}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Syncs on {{ $labels.instance }} are slow, and each commit waits for them.
          description: One sync in a hundred takes over 25 ms. Give the controller a faster disk, or one of its own.
      - alert: CairnOverloaded
        expr: max by (cluster, job, instance) (rate(cairn_refusals_total{job="cairn", reason="busy"}[2m])) > 0 and on (cluster, instance) cairn:target{job=""}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps pushing reports back to their switches."
          description: Switches wait for credit there. Compare its load with its cores, and with the plan's rate.
      - alert: CairnFewFilesLeft
        expr: max by (cluster, job, instance) (process_open_fds{job="cairn"} / process_max_fds{job="cairn"}) > 0.7 and on (cluster, instance) cairn:target{job=""}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has used 70% of its open files, and may soon turn switches away."
          description: Raise its open-file limit.
      - alert: CairnArchiveFallingBehind
        expr: >
          count without (instance) (group by (cluster, instance, archive) (
            max by (cluster, instance, archive) (cairn_archive_backlog_bytes{job="cairn"})
            > on (cluster, instance) group_left () 0.25 * min by (cluster, instance) (cairn_kept_blocks_limit_bytes{job="cairn"})
          ) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""}) > on (cluster, cluster_id) group_left () cairn:may_lie{job=""}
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The blocks that the archive {{ $labels.archive }} lacks take a quarter of the controllers' room for them.
          description: Start its mirror, or signed reports will be lost. If it is gone for good, remove its key from the plan, or run `cairn mirror --retire`.
      - alert: CairnArchiveBlocksDropped
        expr: >
          count without (instance) (cairn:member{job=""} and on (cluster, instance) (increase(cairn_kept_blocks_dropped_bytes_total{job="cairn"}[10m]) > 0))
          > cairn:may_lie{job=""}
        labels: {severity: page}
        annotations:
          summary: The controllers are out of room, and delete blocks that an archive lacks.
          description: Start that archive's mirror now, or free disk space on the controllers.
      - alert: CairnArchiveAway
        expr: >
          count without (instance) (group by (cluster, instance, archive) (cairn_archive_silent_seconds{job="cairn"} > 15 * 60) * on (cluster, instance) group_left (cluster_id) cairn:member{job=""})
          > on (cluster, cluster_id) group_left () cairn:may_lie{job=""}
        labels: {severity: ticket}
        annotations:
          summary: The controllers have not heard from the archive {{ $labels.archive }} for 15 minutes, and keep its blocks.
          description: Start its mirror. If it is gone for good, remove its key from the plan, or run `cairn mirror --retire`.
      - alert: CairnArchiveGap
        expr: max by (cluster, job, instance) (cairn_mirror_missing_versions{job!="cairn"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The archive of {{ $labels.instance }} lacks versions that no controller or other archive has given it.
          description: "`cairnctl history` names them. Start whichever controller or archive may still hold them."
      - alert: CairnMirrorDown
        expr: min by (cluster, job, instance) (up) == 0 and on (cluster, job, instance) last_over_time(cairn_mirror_fresh{job!="cairn"}[7d])
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The mirror {{ $labels.instance }} does not answer.
          description: If it has stopped, the last line of its log gives the cause.
      - alert: CairnMirrorStale
        expr: min by (cluster, job, instance) (cairn_mirror_fresh{job!="cairn"}) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The mirror {{ $labels.instance }} tags its answers stale.
          description: Its /readyz says why.
      - alert: CairnBGPSessionDown
        expr: min by (cluster, job, instance, peer) (cairn_mirror_bgp_established{job!="cairn"}) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The mirror {{ $labels.instance }} has no BGP-LS session with {{ $labels.peer }}.
          description: The mirror's log gives the cause.
      - alert: CairnLiedToMirror
        expr: >
          max by (cluster, job, instance, from) (
            increase(cairn_mirror_offences_total{job!="cairn"}[10m]) > 0
            or cairn_mirror_offences_total{job!="cairn"} unless cairn_mirror_offences_total{job!="cairn"} offset 10m
            unless (cairn_mirror_offences_total{job!="cairn"} == last_over_time(cairn_mirror_offences_total{job!="cairn"}[7d] offset 10m) unless on (cluster, job, instance) scrape_samples_scraped offset 10m > 0)
          )
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.from }} gave the mirror {{ $labels.instance }} a false answer."
          description: The mirror refused it, and its log has the details. Suspect that controller.
