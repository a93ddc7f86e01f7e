# Prometheus alert rules for controllers that are scraped under the job name "cairn".
# A controller may lie in its own metrics, so the alerts about the whole cluster take the median, or
# count the controllers. It may also invent series, even of "up", so every rule first cuts them down to one value for each instance.
# What is scraped has a job, so recorded series are read with {job=""}.
# A counter with labels appears at its first count, which increase() does not see; "unless ... offset" does. If the scrape
# at that offset had failed, a count that had been seen before it is no news.
groups:
  - name: cairn
    rules:
      # A liar can make its own "up" vanish for minutes.
      - record: cairn:controllers
        expr: count(group by (instance) (last_over_time(up{job="cairn"}[15m])))
      - record: cairn:few_fresh
        expr: (count(group by (instance) (cairn_fresh{job="cairn"} == 1)) or vector(0)) < count(group by (instance) (up{job="cairn"})) / 2
      # So many say that they are stale that the rest are no quorum.
      - record: cairn:many_stale
        expr: count(group by (instance) (cairn_fresh{job="cairn"} == 0)) > cairn:controllers{job=""} / 3
      - alert: CairnNoQuorum
        expr: cairn:few_fresh{job=""} and cairn:many_stale{job=""}
        for: 10s
        labels: {severity: page}
        annotations:
          summary: Most controllers refuse writes and tag reads stale.
          description: Run `cairnctl status` to see which controllers are missing, and why.
      - alert: CairnQuorumOutOfReach
        expr: (cairn:few_fresh{job=""} unless cairn:many_stale{job=""}) or absent(up{job="cairn"})
        for: 10s
        labels: {severity: page}
        annotations:
          summary: No quorum answers here. Either the controllers are down, or this site is cut off from them.
          description: Run `cairnctl status` in another site before you begin any recovery.
      - alert: CairnNoSpareController
        expr: quantile(0.5, max by (instance) (cairn_margin_controllers{job="cairn"})) <= 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: One more failure would stop writes.
          description: Run `cairnctl status` to see who is missing. Two controllers that are cut from each other count as one failure.
      - alert: CairnControllerConvicted
        expr: >
          count by (controller) (group by (controller, instance) (cairn_convicted{job="cairn"} == 1))
          > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: page}
        annotations:
          summary: The log holds a proof that {{ $labels.controller }} lied.
          description: Read the proof with `cairnctl accusations`, and evict the controller.
      - alert: CairnControllersHalted
        expr: count(group by (instance) (cairn_halted{job="cairn"} == 1)) > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: page}
        annotations:
          summary: Controllers hold proof that saved versions are missing from a log, and have stopped.
          description: Run `cairnctl status` for the proof. Keep every data folder as it is, and recover from those that hold what was saved.
      - alert: CairnVersionsLost
        expr: >
          count(group by (instance) (
            max_over_time(cairn_outlived_total{job="cairn"}[1h]) > 0 unless cairn_outlived_total{job="cairn"} offset 1h > 0
            unless (cairn_outlived_total{job="cairn"} == last_over_time(cairn_outlived_total{job="cairn"}[7d] offset 1h) unless on (job, instance) scrape_samples_scraped offset 1h > 0)
          )) > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: page}
        annotations:
          summary: Controllers that a recovery gave up came back, and saved versions which the cluster lacks.
          description: Stop them, and back their folders up. Make again any change of the plan that `cairnctl plan export --backup` shows there.
      - alert: CairnSlowCommits
        expr: >
          count(group by (instance) (rate(cairn_late_commits_total{job="cairn"}[2m]) > 0.01 * rate(cairn_commit_seconds_count{job="cairn"}[2m])))
          > scalar(cairn:controllers{job=""} - 1) / 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The 99th percentile of commits is over the plan's promise.
          description: More than f controllers say so. Look for slow disks, starved processors, packet loss, and more updates than the plan's rate.
      - alert: CairnControllerDown
        expr: min by (job, instance) (up{job="cairn"}) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: A controller stops on a disk error. The last line of its log gives the cause.
      - alert: CairnControllerNotReady
        expr: min by (job, instance) (cairn_voting{job="cairn"} == 0 or cairn_fresh{job="cairn"} == 0)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not vote, or is stale."
          description: Its /readyz says why.
      - alert: CairnControllerCutOff
        expr: >
          min by (job, instance) (cairn_spare_controllers{job="cairn"})
          < scalar(quantile(0.5, max by (instance) (cairn_spare_controllers{job="cairn"})))
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} misses votes that other controllers get."
          description: Run `cairnctl status` to see which pairs are out of touch, and the margin that is left.
      - alert: CairnLeaderChurn
        expr: quantile(0.5, max by (instance) (increase(cairn_term_changes_total{job="cairn"}[10m]))) > 10
        labels: {severity: ticket}
        annotations:
          summary: The leader has changed more than 10 times in 10 minutes.
          description: Look for slow disks, starved processors and packet loss between sites.
      - alert: CairnBadInputFromController
        expr: >
          count by (from) (group by (from, instance) (
            increase(cairn_offences_total{job="cairn", from!="other"}[5m]) > 0
            or cairn_offences_total{job="cairn", from!="other"} unless cairn_offences_total{job="cairn"} offset 5m
            unless (cairn_offences_total{job="cairn"} == last_over_time(cairn_offences_total{job="cairn"}[7d] offset 5m) unless on (job, instance) scrape_samples_scraped offset 5m > 0)
          )) > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: ticket}
        annotations:
          summary: More controllers than may lie have refused bad input from {{ $labels.from }}.
          description: Treat it as compromised, even if `cairnctl accusations` has no proof.
      - alert: CairnQuarantinedLinks
        expr: quantile(0.5, max by (instance) (cairn_quarantined_links{job="cairn"})) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Links are up against the plan, and carry no routes.
          description: Run `cairnctl links` to see which. Mend the cabling, or add them to the plan.
      - alert: CairnContestedSwitches
        expr: quantile(0.5, max by (instance) (cairn_contested_switches{job="cairn"})) > 0
        labels: {severity: page}
        annotations:
          summary: Two agents hold one switch's key, so no route or service uses that switch.
          description: "`cairnctl status` names it. Find the thief or the cloned machine, and give the switch a new key."
      - alert: CairnPlanNotInForce
        expr: >
          quantile(0.5, max by (instance) (cairn_bypassing_services{job="cairn"})) > 0
          or quantile(0.5, max by (instance) (cairn_wrong_gates{job="cairn"})) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Switches that take no orders carry traffic round a waypoint, or take labels from a port that the plan does not trust.
          description: "`cairnctl service status` and `cairnctl audit` name them. Start their agents, or unplug and revoke them."
      - alert: CairnServicesDown
        expr: quantile(0.5, max by (instance) (cairn_services{job="cairn", state="down"})) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} services carry no traffic."
          description: "`cairnctl service status` says which, and where each is broken."
      - alert: CairnServicesUnprotected
        expr: quantile(0.5, max by (instance) (cairn_services{job="cairn", state="unprotected"})) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} services cross a link that has no bypass ready, so a cut there would stop them until the controllers acted."
          description: "`cairnctl service status` names the links. Services on spurs, which can have no bypass, are not counted."
      - alert: CairnRelayedSwitches
        expr: max by (job, instance) (cairn_relayed_switches{job="cairn"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} says that switches have lost the management network, and report through their neighbours."
          description: They are served more slowly, and not at all if their neighbours lose it too. That controller's log names them.
      - alert: CairnSilentSwitches
        expr: quantile(0.5, max by (instance) (cairn_silent_switches{job="cairn"})) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Switches have stopped reporting, so the view of their links and flows may be out of date.
          description: Run `cairnctl links` to see which, and the links that routes now avoid.
      - alert: CairnDrainEndsSoon
        expr: >
          count by (switch, port) (group by (switch, port, instance) (cairn_drain_remaining_seconds{job="cairn"} < 15 * 60))
          > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: page}
        annotations:
          summary: "The drain of {{ $labels.switch }}{{ with $labels.port }} port {{ . }}{{ end }} ends within 15 minutes, and routes will then return to it."
          description: If the work is not done, extend it with `cairnctl drain`. `cairnctl status` gives its end and its reason.
      - alert: CairnSlowDisk
        expr: max by (job, instance) (histogram_quantile(0.99, rate(cairn_log_sync_seconds_bucket{job="cairn"}[5m]))) > 0.025
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Syncs on {{ $labels.instance }} are slow, and each commit waits for three.
          description: One sync in a hundred takes over 25 ms. Give the controller a faster disk, or one of its own.
      - alert: CairnOverloaded
        expr: max by (job, instance) (rate(cairn_refusals_total{job="cairn", reason="busy"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps pushing reports back to their switches."
          description: Switches wait for credit there. Compare its load with its cores, and with the plan's rate.
      - alert: CairnFewFilesLeft
        expr: max by (job, instance) (process_open_fds{job="cairn"} / process_max_fds{job="cairn"}) > 0.7
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has used 70% of its open files, and may soon turn switches away."
          description: Raise its open-file limit.
      - alert: CairnArchiveFallingBehind
        expr: >
          count by (archive) (group by (archive, instance) (
            max by (archive, instance) (cairn_archive_backlog_bytes{job="cairn"})
            > on (instance) group_left () 0.25 * min by (instance) (cairn_kept_blocks_limit_bytes{job="cairn"})
          )) > scalar(cairn:controllers{job=""} - 1) / 3
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The blocks that the archive {{ $labels.archive }} lacks take a quarter of the controllers' room for them.
          description: Start its mirror, or signed reports will be lost. If it is gone for good, remove its key from the plan, or run `cairn mirror --retire`.
      - alert: CairnArchiveBlocksDropped
        expr: >
          count(group by (instance) (increase(cairn_kept_blocks_dropped_bytes_total{job="cairn"}[10m]) > 0))
          > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: page}
        annotations:
          summary: The controllers are out of room, and delete blocks that an archive lacks.
          description: Start that archive's mirror now, or free disk space on the controllers.
      - alert: CairnArchiveAway
        expr: >
          count by (archive) (group by (archive, instance) (cairn_archive_silent_seconds{job="cairn"} > 15 * 60))
          > scalar(cairn:controllers{job=""} - 1) / 3
        labels: {severity: ticket}
        annotations:
          summary: The controllers have not heard from the archive {{ $labels.archive }} for 15 minutes, and keep its blocks.
          description: Start its mirror. If it is gone for good, remove its key from the plan, or run `cairn mirror --retire`.
      - alert: CairnArchiveGap
        expr: max by (job, instance) (cairn_mirror_missing_versions{job!="cairn"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The archive of {{ $labels.instance }} lacks versions that no controller or other archive has given it.
          description: "`cairnctl history` names them. Start whichever controller or archive may still hold them."
      - alert: CairnMirrorDown
        expr: min by (job, instance) (up) == 0 and on (job, instance) last_over_time(cairn_mirror_fresh{job!="cairn"}[7d])
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The mirror {{ $labels.instance }} does not answer.
          description: If it has stopped, the last line of its log gives the cause.
      - alert: CairnMirrorStale
        expr: min by (job, instance) (cairn_mirror_fresh{job!="cairn"}) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The mirror {{ $labels.instance }} tags its answers stale.
          description: Its /readyz says why.
      - alert: CairnLiedToMirror
        expr: >
          max by (job, instance, from) (
            increase(cairn_mirror_offences_total{job!="cairn"}[10m]) > 0
            or cairn_mirror_offences_total{job!="cairn"} unless cairn_mirror_offences_total{job!="cairn"} offset 10m
            unless (cairn_mirror_offences_total{job!="cairn"} == last_over_time(cairn_mirror_offences_total{job!="cairn"}[7d] offset 10m) unless on (job, instance) scrape_samples_scraped offset 10m > 0)
          )
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.from }} gave the mirror {{ $labels.instance }} a false answer."
          description: The mirror refused it, and its log has the details. Suspect that controller.
