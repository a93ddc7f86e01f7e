# promtool test rules deploy/alerts_test.yml. The cluster has four controllers, so one may lie.
rule_files: [alerts.yml]
tests:
  - name: a liar that invents series raises no alarm about the cluster
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c4", copy="a"}', values: 0x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c4", copy="b"}', values: 0x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c4", copy="c"}', values: 0x20}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c4", copy="d"}', values: 0x20}
      - {series: 'cairn_convicted{job="cairn", instance="c4", controller="c9"}', values: 1x20}
      - {series: 'cairn_offences_total{job="cairn", instance="c4", from="c1", copy="a"}', values: 0+1x20}
      - {series: 'cairn_offences_total{job="cairn", instance="c4", from="c1", copy="b"}', values: 0+1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: CairnNoSpareController}
      - {eval_time: 10m, alertname: CairnControllerConvicted}
      - {eval_time: 10m, alertname: CairnBadInputFromController}

  - name: nor does it hide a lost quorum or its own conviction
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", instance="c1"}', values: 0x20}
      - {series: 'cairn_fresh{job="cairn", instance="c2"}', values: 0x20}
      - {series: 'cairn_fresh{job="cairn", instance="c3"}', values: 0x20}
      - {series: 'cairn_fresh{job="cairn", instance="c4"}', values: 100x20}
      - {series: 'cairn_convicted{job="cairn", instance="c1", controller="c4"}', values: 1x20}
      - {series: 'cairn_convicted{job="cairn", instance="c2", controller="c4"}', values: 1x20}
      - {series: 'cairn_convicted{job="cairn", instance="c3", controller="c4"}', values: 1x20}
      - {series: 'cairn_convicted{job="cairn", instance="c4", controller="c4", copy="a"}', values: 0x20}
      - {series: 'cairn_convicted{job="cairn", instance="c4", controller="c4", copy="b"}', values: 0x20}
      - {series: 'cairn_convicted{job="cairn", instance="c4", controller="c4", copy="c"}', values: 0x20}
      - {series: 'cairn_convicted{job="cairn", instance="c4", controller="c4", copy="d"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname, controller) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CairnNoQuorum"}', value: 1}
          - {labels: '{alertname="CairnControllerConvicted", controller="c4"}', value: 1}

  - name: a fork pages at once, but not on a liar's word
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn_halted{job="cairn", instance="c1"}', values: 0x9 1x10}
      - {series: 'cairn_halted{job="cairn", instance="c4", copy="a"}', values: 1x20}
      - {series: 'cairn_halted{job="cairn", instance="c4", copy="b"}', values: 1x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnControllersHalted"}', eval_time: 9m}
      - expr: ALERTS{alertname="CairnControllersHalted"}
        eval_time: 10m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnControllersHalted", alertstate="firing", severity="page"}', value: 1}

  - name: lost versions page for an hour, but not on a liar's word
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x80}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x80}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x80}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x80}
      - {series: 'cairn_outlived_total{job="cairn", instance="c1"}', values: 0x9 1x70}
      - {series: 'cairn_outlived_total{job="cairn", instance="c4"}', values: 0x4 1x75}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnVersionsLost"}', eval_time: 9m}
      - expr: ALERTS{alertname="CairnVersionsLost"}
        eval_time: 10m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnVersionsLost", alertstate="firing", severity="page"}', value: 1}
      - {expr: 'ALERTS{alertname="CairnVersionsLost"}', eval_time: 75m}

  - name: a first offence is noticed, and in time forgotten
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn_offences_total{job="cairn", instance="c1", from="c4"}', values: _x5 1x15}
      - {series: 'cairn_offences_total{job="cairn", instance="c2", from="c4"}', values: _x5 1x15}
      - {series: 'cairn_mirror_offences_total{instance="m", from="c4"}', values: _x5 1x15}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{from="c4"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="CairnBadInputFromController"}', value: 1}
          - {labels: '{alertname="CairnLiedToMirror"}', value: 1}
      - {expr: 'ALERTS{from="c4"}', eval_time: 18m}

  - name: silent switches raise an alert that a liar cannot hide
    interval: 1m
    input_series:
      - {series: 'cairn_silent_switches{job="cairn", instance="c1"}', values: 0x4 2x15}
      - {series: 'cairn_silent_switches{job="cairn", instance="c2"}', values: 0x4 2x15}
      - {series: 'cairn_silent_switches{job="cairn", instance="c3"}', values: 0x4 2x15}
      - {series: 'cairn_silent_switches{job="cairn", instance="c4"}', values: 9x4 0x15}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnSilentSwitches"}', eval_time: 3m}
      - expr: group by (alertstate) (ALERTS{alertname="CairnSilentSwitches"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertstate="firing"}', value: 1}

  - name: a contested switch pages, which a liar can neither hide nor invent, and a relayed one is noticed
    interval: 1m
    input_series:
      - {series: 'cairn_contested_switches{job="cairn", instance="c1"}', values: 0x4 1x15}
      - {series: 'cairn_contested_switches{job="cairn", instance="c2"}', values: 0x4 1x15}
      - {series: 'cairn_contested_switches{job="cairn", instance="c3"}', values: 0x4 1x15}
      - {series: 'cairn_contested_switches{job="cairn", instance="c4"}', values: 9x4 0x15}
      - {series: 'cairn_relayed_switches{job="cairn", instance="c1"}', values: 2x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"CairnContestedSwitches|CairnRelayedSwitches", alertstate="firing"}', eval_time: 3m}
      - expr: ALERTS{alertname=~"CairnContestedSwitches|CairnRelayedSwitches"}
        eval_time: 6m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnContestedSwitches", alertstate="firing", severity="page"}', value: 1}
          - {labels: 'ALERTS{alertname="CairnRelayedSwitches", alertstate="firing", instance="c1", job="cairn", severity="ticket"}', value: 1}

  - name: a policy or a revocation that is not in force pages, which a liar can neither hide nor invent
    interval: 1m
    input_series:
      - {series: 'cairn_bypassing_services{job="cairn", instance="c1"}', values: 0x4 1x4 0x10}
      - {series: 'cairn_bypassing_services{job="cairn", instance="c2"}', values: 0x4 1x4 0x10}
      - {series: 'cairn_bypassing_services{job="cairn", instance="c3"}', values: 9x4 0x15}
      - {series: 'cairn_wrong_gates{job="cairn", instance="c1"}', values: 0x14 2x5}
      - {series: 'cairn_wrong_gates{job="cairn", instance="c2"}', values: 0x14 2x5}
      - {series: 'cairn_wrong_gates{job="cairn", instance="c3"}', values: 9x14 0x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnPlanNotInForce"}', eval_time: 3m}
      - {expr: 'ALERTS{alertname="CairnPlanNotInForce"}', eval_time: 12m}
      - expr: ALERTS{alertname="CairnPlanNotInForce"}
        eval_time: 7m
        exp_samples: &not-in-force
          - {labels: 'ALERTS{alertname="CairnPlanNotInForce", alertstate="firing", severity="page"}', value: 1}
      - {expr: 'ALERTS{alertname="CairnPlanNotInForce"}', eval_time: 17m, exp_samples: *not-in-force}

  - name: services that stay down or unprotected raise alerts, which a liar can neither hide nor invent, and spurs raise none
    interval: 1m
    input_series:
      - {series: 'cairn_services{job="cairn", instance="c1", state="down"}', values: 0x3 2 0 2x4 0x30}
      - {series: 'cairn_services{job="cairn", instance="c2", state="down"}', values: 0x3 2 0 2x4 0x30}
      - {series: 'cairn_services{job="cairn", instance="c3", state="down"}', values: 9x3 0x36}
      - {series: 'cairn_services{job="cairn", instance="c1", state="unprotected"}', values: 0x12 5x28}
      - {series: 'cairn_services{job="cairn", instance="c2", state="unprotected"}', values: 0x12 5x28}
      - {series: 'cairn_services{job="cairn", instance="c3", state="unprotected"}', values: 9x12 0x28}
      - {series: 'cairn_services{job="cairn", instance="c1", state="spur"}', values: 7x41}
      - {series: 'cairn_services{job="cairn", instance="c2", state="spur"}', values: 7x41}
      - {series: 'cairn_services{job="cairn", instance="c3", state="spur"}', values: 7x41}
      - {series: 'cairn_services{job="cairn", instance="c3", state="down", copy="a"}', values: 9x3 0x36}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"CairnServices.*"}', eval_time: 3m}
      - {expr: 'ALERTS{alertname=~"CairnServices.*", alertstate="firing"}', eval_time: 4m50s}
      - expr: ALERTS{alertname=~"CairnServices.*"}
        eval_time: 8m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnServicesDown", alertstate="firing", severity="page"}', value: 1}
      - {expr: 'ALERTS{alertname=~"CairnServices.*"}', eval_time: 12m}
      - {expr: 'ALERTS{alertname=~"CairnServices.*", alertstate="firing"}', eval_time: 20m}
      - expr: ALERTS{alertname=~"CairnServices.*"}
        eval_time: 25m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnServicesUnprotected", alertstate="firing", severity="ticket"}', value: 1}

  - name: an overbooked link raises an alert, which a liar can neither hide nor invent
    interval: 1m
    input_series:
      - {series: 'cairn_overbooked_links{job="cairn", instance="c1"}', values: 0x3 2 0x3}
      - {series: 'cairn_overbooked_links{job="cairn", instance="c2"}', values: 0x3 2 0x3}
      - {series: 'cairn_overbooked_links{job="cairn", instance="c3"}', values: 9x3 0x4}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnOverbooked"}', eval_time: 3m}
      - expr: ALERTS{alertname="CairnOverbooked"}
        eval_time: 4m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnOverbooked", alertstate="firing", severity="ticket"}', value: 1}

  - name: services for which no switch vouches page, and blame no upgrade
    interval: 1m
    input_series:
      - {series: 'cairn_services{job="cairn", instance="c1", state="unheard"}', values: 2x15}
      - {series: 'cairn_services{job="cairn", instance="c2", state="unheard"}', values: 2x15}
      - {series: 'cairn_services{job="cairn", instance="c3", state="unheard"}', values: 0x15}
    promql_expr_test:
      - expr: ALERTS{alertname=~"CairnServices.*|CairnUpgrade.*"}
        eval_time: 13m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnServicesDown", alertstate="firing", severity="page"}', value: 1}

  - name: an upgrade that is not finalized raises its own alert, which a liar cannot invent, and calls no service down
    interval: 1m
    input_series:
      - {series: 'cairn_services{job="cairn", instance="c1", state="unknown"}', values: 0x11 4x12}
      - {series: 'cairn_services{job="cairn", instance="c2", state="unknown"}', values: 0x11 4x12}
      - {series: 'cairn_services{job="cairn", instance="c3", state="unknown"}', values: 9x11 0x12}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"CairnServices.*|CairnUpgrade.*"}', eval_time: 11m}
      - expr: ALERTS{alertname=~"CairnServices.*|CairnUpgrade.*"}
        eval_time: 23m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnUpgradeNotFinalized", alertstate="firing", severity="ticket"}', value: 1}

  - name: the switches' faults raise alerts, which a liar can neither hide nor invent
    interval: 1m
    input_series:
      - {series: 'cairn_switch_faults{job="cairn", instance="c1", kind="foreign_flows"}', values: 0x3 1 0x20}
      - {series: 'cairn_switch_faults{job="cairn", instance="c2", kind="foreign_flows"}', values: 0x3 1 0x20}
      - {series: 'cairn_switch_faults{job="cairn", instance="c3", kind="foreign_flows"}', values: 9x3 0x21}
      - {series: 'cairn_switch_faults{job="cairn", instance="c1", kind="no_room"}', values: 0x11 2x12}
      - {series: 'cairn_switch_faults{job="cairn", instance="c2", kind="no_room"}', values: 0x11 2x12}
      - {series: 'cairn_switch_faults{job="cairn", instance="c3", kind="no_room"}', values: 9x11 0x12}
      - {series: 'cairn_switch_faults{job="cairn", instance="c1", kind="host_open"}', values: 0x5 1x18}
      - {series: 'cairn_switch_faults{job="cairn", instance="c2", kind="host_open"}', values: 0x5 1x18}
      - {series: 'cairn_switch_faults{job="cairn", instance="c3", kind="host_open"}', values: 9x5 0x18}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnHostOpen"}', eval_time: 3m}
      - expr: ALERTS{alertname="CairnHostOpen"}
        eval_time: 10m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnHostOpen", alertstate="firing", severity="page"}', value: 1}
      - {expr: 'ALERTS{alertname=~"CairnForeignFlows|CairnSwitchFaults"}', eval_time: 3m}
      - expr: ALERTS{alertname=~"CairnForeignFlows|CairnSwitchFaults"}
        eval_time: 4m30s
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnForeignFlows", alertstate="firing", severity="ticket"}', value: 1}
      - expr: ALERTS{alertname=~"CairnForeignFlows|CairnSwitchFaults"}
        eval_time: 23m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnSwitchFaults", alertstate="firing", severity="ticket"}', value: 1}

  - name: a link that is down is named, a liar can neither hide nor invent one, and a customer's dark port raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn_link_down{job="cairn", instance="c1", link="a:1 - b:2"}', values: 1x9 stale}
      - {series: 'cairn_link_down{job="cairn", instance="c2", link="a:1 - b:2"}', values: 1x9 stale}
      - {series: 'cairn_link_down{job="cairn", instance="c4", link="c:1 - d:2", copy="a"}', values: 1x20}
      - {series: 'cairn_link_down{job="cairn", instance="c4", link="c:1 - d:2", copy="b"}', values: 1x20}
      - {series: 'cairn_down_links{job="cairn", instance="c1"}', values: 1x14 101x5}
      - {series: 'cairn_down_links{job="cairn", instance="c2"}', values: 1x14 101x5}
      - {series: 'cairn_down_links{job="cairn", instance="c4"}', values: 999x14 0x5}
      - {series: 'cairn_services{job="cairn", instance="c1", state="port_down"}', values: 3x20}
      - {series: 'cairn_services{job="cairn", instance="c2", state="port_down"}', values: 3x20}
      - {series: 'cairn_services{job="cairn", instance="c3", state="port_down"}', values: 3x20}
    alert_rule_test:
      - eval_time: 5m
        alertname: CairnLinkDown
        exp_alerts:
          - exp_labels: {severity: ticket, link: "a:1 - b:2"}
            exp_annotations:
              summary: The link a:1 - b:2 is down.
              description: "`cairnctl link` says which end reported it. Drain a link that is being worked on, and it raises no alert."
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"Cairn(Services.*|.*Links?Down)"}', eval_time: 12m}
      - expr: ALERTS{alertname=~"Cairn(Services.*|.*Links?Down)"}
        eval_time: 19m
        exp_samples:
          - {labels: 'ALERTS{alertname="CairnManyLinksDown", alertstate="firing", severity="page"}', value: 1}

  - name: a drain that is about to end raises an alert, which a liar can neither hide nor invent
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x40}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x40}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x40}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x40}
      # c3 gives no drains. That of core1 is extended after 10 minutes, and that of fw runs out after 20.
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c1", switch="core1", port="7"}', values: 1200-60x9 7200-60x30}
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c2", switch="core1", port="7"}', values: 1200-60x9 7200-60x30}
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c4", switch="core1", port="7"}', values: 9999x9 0x30}
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c1", switch="fw"}', values: 1200-60x19 stale}
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c2", switch="fw"}', values: 1200-60x19 stale}
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c4", switch="edge9", copy="a"}', values: 1x40}
      - {series: 'cairn_drain_remaining_seconds{job="cairn", instance="c4", switch="edge9", copy="b"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 4m, alertname: CairnDrainEndsSoon}
      - eval_time: 7m
        alertname: CairnDrainEndsSoon
        exp_alerts:
          - exp_labels: {severity: page, switch: core1, port: "7"}
            exp_annotations:
              summary: The drain of core1 port 7 ends within 15 minutes, and routes will then return to it.
              description: &extend If the work is not done, extend it with `cairnctl drain`. `cairnctl status` gives its end and its reason.
          - &fw
            exp_labels: {severity: page, switch: fw}
            exp_annotations:
              summary: The drain of fw ends within 15 minutes, and routes will then return to it.
              description: *extend
      - {eval_time: 12m, alertname: CairnDrainEndsSoon, exp_alerts: [*fw]}
      - {eval_time: 21m, alertname: CairnDrainEndsSoon}

  - name: invented members raise no page, and hide no alert
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 0x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4", severity="a"}', values: 0x20}
      - {series: 'up{job="cairn", instance="c4", severity="b"}', values: 0x20}
      - {series: 'up{job="cairn", instance="c4", severity="c"}', values: 0x20}
      - {series: 'up{job="cairn", instance="c4", severity="d"}', values: 0x20}
      - {series: 'cairn_fresh{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'cairn_convicted{job="cairn", instance="c2", controller="c4"}', values: 1x20}
      - {series: 'cairn_convicted{job="cairn", instance="c3", controller="c4"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertname=~".+", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CairnControllerConvicted"}', value: 1}
          - {labels: '{alertname="CairnControllerDown", instance="c1"}', value: 1}
          - {labels: '{alertname="CairnControllerDown", instance="c4"}', value: 1}

  - name: slow commits page on the word of more than f, however few controllers have commits
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn_commit_seconds_count{job="cairn", instance="c4"}', values: 0+100x20}
      - {series: 'cairn_late_commits_total{job="cairn", instance="c4"}', values: 0+100x20}
      - {series: 'cairn_commit_seconds_count{job="cairn", instance="c1"}', values: 0+1000x20}
      - {series: 'cairn_late_commits_total{job="cairn", instance="c1"}', values: 0+9x9 101+20x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnSlowCommits"}', eval_time: 8m}
      - expr: group by (alertname, instance) (ALERTS{alertname="CairnSlowCommits", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CairnSlowCommits"}', value: 1}

  - name: a mirror that has stopped, and a pair that is cut, raise tickets
    interval: 1m
    input_series:
      - {series: 'up{job="m", instance="m"}', values: 1x4 0x15}
      - {series: 'cairn_mirror_fresh{job="m", instance="m"}', values: 1x4 stale}
      - {series: 'up{job="other", instance="x"}', values: 0x20}
      - {series: 'cairn_spare_controllers{job="cairn", instance="c1"}', values: 0x20}
      - {series: 'cairn_spare_controllers{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'cairn_spare_controllers{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'cairn_spare_controllers{job="cairn", instance="c4"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertname=~"CairnMirror.+|.+CutOff", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CairnMirrorDown", instance="m"}', value: 1}
          - {labels: '{alertname="CairnControllerCutOff", instance="c1"}', value: 1}
          - {labels: '{alertname="CairnControllerCutOff", instance="c4"}', value: 1}
  - name: a controller cannot speak for a mirror
    interval: 1m
    input_series:
      - {series: 'cairn_mirror_offences_total{job="cairn", instance="c1", from="c3"}', values: 1x10}
      - {series: 'cairn_mirror_fresh{job="cairn", instance="c1"}', values: 0x10}
    promql_expr_test:
      - expr: ALERTS{alertname=~".*Mirror.*"}
        eval_time: 5m
        exp_samples: []

  # For ten minutes each: c1 is cut from c4; c2 is down instead, and c7 lies; c2 is down and the pair is cut; two pairs are cut.
  - name: cut pairs page once they use up the margin of seven controllers
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x39}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x39}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x39}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x39}
      - {series: 'up{job="cairn", instance="c5"}', values: 1x39}
      - {series: 'up{job="cairn", instance="c6"}', values: 1x39}
      - {series: 'up{job="cairn", instance="c7"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c1"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c2"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c3"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c4"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c5"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c6"}', values: 1x39}
      - {series: 'cairn_fresh{job="cairn", instance="c7"}', values: 1x39}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c1"}', values: 1x19 0x19}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c2"}', values: 1x9 stale _x19 0x9}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c3"}', values: 1x19 0x19}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c4"}', values: 1x19 0x19}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c5"}', values: 1x19 0x19}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c6"}', values: 1x19 0x19}
      - {series: 'cairn_margin_controllers{job="cairn", instance="c7"}', values: 1x9 -5x9 0x9 0x9}
    promql_expr_test:
      - {expr: 'group by (alertname) (ALERTS{severity="page", alertstate="firing"})', eval_time: 9m}
      - {expr: 'group by (alertname) (ALERTS{severity="page", alertstate="firing"})', eval_time: 19m}
      - expr: group by (alertname) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CairnNoSpareController"}', value: 1}
      - expr: group by (alertname) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="CairnNoSpareController"}', value: 1}

  # For ten minutes each: only c1 answers, and is stale; two answer so; none answers.
  - name: a site that is cut off is not told that the quorum is lost
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x19 0x9}
      - {series: 'up{job="cairn", instance="c2"}', values: 0x9 1x9 0x9}
      - {series: 'up{job="cairn", instance="c3"}', values: 0x29}
      - {series: 'up{job="cairn", instance="c4"}', values: 0x29}
      - {series: 'cairn_fresh{job="cairn", instance="c1"}', values: 0x19 stale}
      - {series: 'cairn_fresh{job="cairn", instance="c2"}', values: _x10 0x9 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="CairnQuorumOutOfReach"}', value: 1}
      - expr: group by (alertname) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="CairnNoQuorum"}', value: 1}
      - expr: group by (alertname) (ALERTS{severity="page", alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CairnQuorumOutOfReach"}', value: 1}

  - name: an archive that is away pages long before its blocks are dropped, and on no one controller's word
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x100}
      - {series: 'cairn_kept_blocks_limit_bytes{job="cairn", instance="c1"}', values: 80x100}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x100}
      - {series: 'cairn_kept_blocks_limit_bytes{job="cairn", instance="c2"}', values: 80x100}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x100}
      - {series: 'cairn_kept_blocks_limit_bytes{job="cairn", instance="c3"}', values: 80x100}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x100}
      - {series: 'cairn_kept_blocks_limit_bytes{job="cairn", instance="c4"}', values: 80x100}
      - {series: 'cairn_archive_backlog_bytes{job="cairn", instance="c1", archive="m", id="1"}', values: 0+1x80 80x19}
      - {series: 'cairn_archive_silent_seconds{job="cairn", instance="c1", archive="m", id="1"}', values: 0+60x100}
      - {series: 'cairn_kept_blocks_dropped_bytes_total{job="cairn", instance="c1"}', values: 0x80 1+1x19}
      - {series: 'cairn_archive_backlog_bytes{job="cairn", instance="c2", archive="m", id="1"}', values: 0+1x80 80x19}
      - {series: 'cairn_archive_silent_seconds{job="cairn", instance="c2", archive="m", id="1"}', values: 0+60x100}
      - {series: 'cairn_kept_blocks_dropped_bytes_total{job="cairn", instance="c2"}', values: 0x80 1+1x19}
      - {series: 'cairn_kept_blocks_limit_bytes{job="cairn", instance="c4", x="1"}', values: 1x100}
      - {series: 'cairn_archive_backlog_bytes{job="cairn", instance="c4", archive="invented", id="1"}', values: 99x100}
      - {series: 'cairn_archive_backlog_bytes{job="cairn", instance="c4", archive="invented", id="2"}', values: 99x100}
      - {series: 'cairn_archive_silent_seconds{job="cairn", instance="c4", archive="invented", id="1"}', values: 9999x100}
      - {series: 'cairn_kept_blocks_dropped_bytes_total{job="cairn", instance="c4"}', values: 0+9x100}
      - {series: 'cairn_mirror_missing_versions{job="cairn", instance="c4"}', values: 5x100}
      - {series: 'cairn_mirror_missing_versions{job="m", instance="m2"}', values: 5x5 0x54 5x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"CairnArchive.+", alertstate="firing"}', eval_time: 14m}
      - expr: group by (alertname, archive, severity) (ALERTS{alertname=~"CairnArchive.+", alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="CairnArchiveAway", archive="m", severity="ticket"}', value: 1}
          - {labels: '{alertname="CairnArchiveFallingBehind", archive="m", severity="page"}', value: 1}
      - expr: group by (alertname, instance) (ALERTS{alertname=~"CairnArchive(BlocksDropped|Gap)", alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="CairnArchiveBlocksDropped"}', value: 1}
          - {labels: '{alertname="CairnArchiveGap", instance="m2"}', value: 1}

  - name: a liar that hides its "up" and invents recorded series raises no page
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x5 stale}
      - {series: 'cairn_halted{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn:few_fresh{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn:many_stale{job="cairn", instance="c4"}', values: 1x20}
      - {series: 'cairn:controllers{job="cairn", instance="c4"}', values: 1x20}
    promql_expr_test:
      - {expr: 'ALERTS{severity="page"}', eval_time: 10m}

  - name: an old count is no news after a failed scrape, but the same count after a restart is
    interval: 1m
    input_series:
      - {series: 'cairn_mirror_offences_total{job="m", instance="m", from="c2"}', values: 1x29 stale 1x28 stale _x29 1x9}
      - {series: 'scrape_samples_scraped{job="m", instance="m"}', values: 9x29 0 9x70}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnLiedToMirror"}', eval_time: 40m}
      - {expr: 'count(ALERTS{alertname="CairnLiedToMirror"})', eval_time: 95m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a label keeps clusters apart, so neither outvotes the other and their liars do not add up
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", cluster="live", instance="c1"}', values: 1x10 stale}
      - {series: 'cairn_fresh{job="cairn", cluster="live", instance="c1"}', values: 0x10 stale}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="live", instance="c1"}', values: -1x10 stale}
      - {series: 'up{job="cairn", cluster="live", instance="c2"}', values: 1x10 stale}
      - {series: 'cairn_fresh{job="cairn", cluster="live", instance="c2"}', values: 0x10 stale}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="live", instance="c2"}', values: -1x10 stale}
      - {series: 'up{job="cairn", cluster="live", instance="c3"}', values: 1x10 stale}
      - {series: 'cairn_fresh{job="cairn", cluster="live", instance="c3"}', values: 0x10 stale}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="live", instance="c3"}', values: -1x10 stale}
      - {series: 'up{job="cairn", cluster="live", instance="c4"}', values: 1x10 stale}
      - {series: 'cairn_fresh{job="cairn", cluster="live", instance="c4"}', values: 0x10 stale}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="live", instance="c4"}', values: -1x10 stale}
      - {series: 'cairn_halted{job="cairn", cluster="live", instance="c4"}', values: 1x20}
      - {series: 'up{job="cairn", cluster="staging", instance="c1"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", cluster="staging", instance="c1"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="staging", instance="c1"}', values: 1x20}
      - {series: 'up{job="cairn", cluster="staging", instance="c2"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", cluster="staging", instance="c2"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="staging", instance="c2"}', values: 1x20}
      - {series: 'up{job="cairn", cluster="staging", instance="c3"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", cluster="staging", instance="c3"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="staging", instance="c3"}', values: 1x20}
      - {series: 'up{job="cairn", cluster="staging", instance="c4"}', values: 1x20}
      - {series: 'cairn_fresh{job="cairn", cluster="staging", instance="c4"}', values: 1x20}
      - {series: 'cairn_margin_controllers{job="cairn", cluster="staging", instance="c4"}', values: 1x20}
      - {series: 'cairn_halted{job="cairn", cluster="staging", instance="c4"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname, cluster, cluster_id) (ALERTS{instance="", alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CairnNoQuorum", cluster="live"}', value: 1}
          - {labels: '{alertname="CairnNoSpareController", cluster="live"}', value: 1}
      - expr: group by (alertname, cluster, cluster_id) (ALERTS{instance="", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CairnQuorumOutOfReach", cluster="live"}', value: 1}

  - name: with no label, the clusters that controllers last named do, and a liar cannot name one of its own
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="a1"}', values: 1x5 0x25}
      - {series: 'cairn_fresh{job="cairn", instance="a1"}', values: 1x5 stale}
      - {series: 'cairn_cluster_info{job="cairn", instance="a1", cluster_id="a"}', values: 1x5 stale}
      - {series: 'up{job="cairn", instance="a2"}', values: 1x5 0x25}
      - {series: 'cairn_fresh{job="cairn", instance="a2"}', values: 1x5 stale}
      - {series: 'cairn_cluster_info{job="cairn", instance="a2", cluster_id="a"}', values: 1x5 stale}
      - {series: 'up{job="cairn", instance="a3"}', values: 1x5 0x25}
      - {series: 'cairn_fresh{job="cairn", instance="a3"}', values: 1x5 stale}
      - {series: 'cairn_cluster_info{job="cairn", instance="a3", cluster_id="a"}', values: 1x5 stale}
      - {series: 'up{job="cairn", instance="a4"}', values: 1x5 0x25}
      - {series: 'cairn_fresh{job="cairn", instance="a4"}', values: 1x5 stale}
      - {series: 'cairn_cluster_info{job="cairn", instance="a4", cluster_id="a"}', values: 1x5 stale}
      - {series: 'up{job="cairn", instance="b1"}', values: 1x30}
      - {series: 'cairn_fresh{job="cairn", instance="b1"}', values: 1x30}
      - {series: 'cairn_cluster_info{job="cairn", instance="b1", cluster_id="b"}', values: 1x30}
      - {series: 'up{job="cairn", instance="b2"}', values: 1x30}
      - {series: 'cairn_fresh{job="cairn", instance="b2"}', values: 1x30}
      - {series: 'cairn_cluster_info{job="cairn", instance="b2", cluster_id="b"}', values: 1x30}
      - {series: 'up{job="cairn", instance="b3"}', values: 1x30}
      - {series: 'cairn_fresh{job="cairn", instance="b3"}', values: 1x30}
      - {series: 'cairn_cluster_info{job="cairn", instance="b3", cluster_id="b"}', values: 1x30}
      - {series: 'up{job="cairn", instance="b4"}', values: 1x30}
      - {series: 'cairn_fresh{job="cairn", instance="b4"}', values: 1x30}
      - {series: 'cairn_cluster_info{job="cairn", instance="b4", cluster_id="b"}', values: 1x30}
      - {series: 'up{job="cairn", instance="b5"}', values: 1x30}
      - {series: 'cairn_cluster_info{job="cairn", instance="b5", cluster_id="mine"}', values: 1x30}
      - {series: 'cairn_halted{job="cairn", instance="b5"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname, cluster, cluster_id) (ALERTS{instance="", alertstate="firing"})
        eval_time: 4m
      - expr: group by (alertname, cluster, cluster_id) (ALERTS{instance="", alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CairnQuorumOutOfReach", cluster_id="a"}', value: 1}
      - expr: group by (instance) (ALERTS{alertname="CairnControllerUncounted", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{labels: '{instance="b5"}', value: 1}]

  - name: a label that a liar serves pages nobody, nor does one that the operator adds
    interval: 1m
    input_series:
      - {series: 'up{job="cairn", instance="c1"}', values: 1x9 stale}
      - {series: 'cairn_fresh{job="cairn", instance="c1"}', values: 1x9 stale}
      - {series: 'up{job="cairn", instance="c1", cluster="live"}', values: _x10 1x10}
      - {series: 'cairn_fresh{job="cairn", instance="c1", cluster="live"}', values: _x10 1x10}
      - {series: 'up{job="cairn", instance="c2"}', values: 1x9 stale}
      - {series: 'cairn_fresh{job="cairn", instance="c2"}', values: 1x9 stale}
      - {series: 'up{job="cairn", instance="c2", cluster="live"}', values: _x10 1x10}
      - {series: 'cairn_fresh{job="cairn", instance="c2", cluster="live"}', values: _x10 1x10}
      - {series: 'up{job="cairn", instance="c3"}', values: 1x9 stale}
      - {series: 'cairn_fresh{job="cairn", instance="c3"}', values: 1x9 stale}
      - {series: 'up{job="cairn", instance="c3", cluster="live"}', values: _x10 1x10}
      - {series: 'cairn_fresh{job="cairn", instance="c3", cluster="live"}', values: _x10 1x10}
      - {series: 'up{job="cairn", instance="c4"}', values: 1x9 stale}
      - {series: 'cairn_fresh{job="cairn", instance="c4"}', values: 1x9 stale}
      - {series: 'up{job="cairn", instance="c4", cluster="live"}', values: _x10 1x10}
      - {series: 'cairn_fresh{job="cairn", instance="c4", cluster="live"}', values: _x10 1x10}
      - {series: 'up{job="cairn", instance="c4", cluster="mine"}', values: 1x9 stale}
      - {series: 'cairn_fresh{job="cairn", instance="c4", cluster="mine"}', values: 0x9 stale}
    promql_expr_test:
      - expr: group by (alertname, cluster, cluster_id) (ALERTS{instance="", alertstate="firing"})
        eval_time: 8m
      - expr: group by (alertname, cluster, cluster_id) (ALERTS{instance="", alertstate="firing"})
        eval_time: 14m

  - name: a BGP-LS session that stays down
    interval: 1m
    input_series:
      - {series: 'cairn_mirror_bgp_established{job="cairn-mirror", instance="m1", peer="192.0.2.1:179"}', values: 1x2 0x10}
      - {series: 'cairn_mirror_bgp_established{job="cairn-mirror", instance="m1", peer="192.0.2.2:179"}', values: 1 0x2 1x10}
    promql_expr_test:
      - expr: group by (peer) (ALERTS{alertname="CairnBGPSessionDown", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{peer="192.0.2.1:179"}', value: 1}]

  - name: a waypoint with no filter pages, but not on a liar's word
    interval: 1m
    input_series:
      - {series: 'cairn_unfiltered_waypoints{job="cairn", instance="c1"}', values: 0x4 1x5}
      - {series: 'cairn_unfiltered_waypoints{job="cairn", instance="c2"}', values: 0x4 1x5}
      - {series: 'cairn_unfiltered_waypoints{job="cairn", instance="c3"}', values: 0x4 1x5}
      - {series: 'cairn_unfiltered_waypoints{job="cairn", instance="c4"}', values: 9x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CairnNoFilter"}', eval_time: 4m}
      - expr: ALERTS{alertname="CairnNoFilter"}
        eval_time: 8m
        exp_samples: [{labels: 'ALERTS{alertname="CairnNoFilter", alertstate="firing", severity="page"}', value: 1}]
