# Revocations first in a crowd

500 callers that each lacked 500 revocations took 17.4 s at one depot. Alone, a caller has the revocations after 0.41 s, and then keeps its place for 0.86 s more while their notices cross. So a caller now steps back once it has its revocations.
