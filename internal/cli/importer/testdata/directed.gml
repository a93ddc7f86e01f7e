# Both directions of one link, a parallel link, and a link with no weight.
Creator "a test"
graph [
  directed 1
  stats [ nodes 3 ]
  node [ id 1 label "Poznan (R &amp; D) [old]" lon 17 lat 52.4 ]
  node [ id 2 label "berlin" lon 13.4 lat 52.5 graphics [ x 1.0 y -2e3 ] ]
  node [ id 3 label "=cmd" lon 400 lat 3 ]
  edge [ source 1 target 2 weight 20 ]
  edge [ source 2 target 1 weight 20 ]
  edge [ source 1 target 2 weight 30 ]
  edge [ source 2 target 3 ]
]
