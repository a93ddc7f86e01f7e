package ident

// Application is the number of an application's grant, from 1. As the owner of a service, 0 stands for the operators.
type Application uint32
